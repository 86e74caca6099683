package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that come by a detour outlive the relay's process, whose clients' numbers are reused. */
class RestartedRelayTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final SimNetwork network = world.network();
  private final List<Sent> sends = new ArrayList<>();

  @ParameterizedTest(name = "the last commit takes {0} ms")
  @ValueSource(ints = {1500, 2500})
  void noProducerGetsAnAnswerThatWasMeantForAnother(int millis) {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(10 * SECOND);
    SimNode leader = cluster.leaderOf(cluster.admin().openLanes("orders").getFirst().log());
    List<SimNode> followers = cluster.nodes().stream().filter(it -> it != leader).toList();
    SimNode relay = followers.getFirst();
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producer("orders")).limit(30).toList();
    Runnable unblock =
        network.blockDials(
            "the relay's dials", (from, to) -> from == relay.machine() && to == leader.machine());
    network.partition(
        producers.stream().map(SimProducer::machine).toList(),
        List.of(leader.machine(), followers.getLast().machine()));
    sendAndWait(producers, 5 * SECOND);
    assertThat(cluster.marks()).containsKey("relay.detoured");

    Stream.of(leader, followers.getLast())
        .forEach(it -> it.machine().disk().stall(millis * MILLISECOND));
    sendAndWait(producers, 20 * MILLISECOND);
    relay.machine().kill();
    unblock.run();
    relay.start();
    world.runFor(5 * SECOND);
    sendAndWait(producers, 5 * SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
  }

  private void sendAndWait(List<SimProducer> producers, long nanos) {
    producers.forEach(it -> sends.add(it.send("m" + it.id(), "")));
    world.runFor(nanos);
  }
}
