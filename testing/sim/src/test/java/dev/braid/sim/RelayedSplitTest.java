package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sale begins through relays, and the parent's leader takes a while to refuse all its crowd. */
@Tag("slow")
class RelayedSplitTest {
  private static final int PRODUCERS = Integer.getInteger("braid.producers", 8_000);
  private static final int EVENTS_PER_SECOND = Integer.getInteger("braid.events", 40_000);
  private static final int EVENTS_PER_APPEND = 4;

  /** As at Tallyway, in messages a second, each second. */
  private static final int RISE = 83_000;

  private final SimCluster cluster =
      SimCluster.launch(World.scripted(), 9, 3, Tuning.DEFAULT.withLaneMessagesPerSecond(12_000));
  private final World world = cluster.world();
  private final List<SimProducer> producers = new ArrayList<>();
  private final List<Sent> hot = new ArrayList<>();
  private final List<Sent> mates = new ArrayList<>();
  private String mate;

  @Test
  void laneMatesDoNotWaitBehindTheCrowd() {
    LaneInfo parent = start();
    world.network().countEventsBy(RelayedSplitTest::eventsIn);
    cluster.leaderOf(parent.log()).machine().limitCpu(EVENTS_PER_SECOND);
    sendFor(1_000, 0);
    mates.clear();
    sendFor(600, RISE);
    sendFor(1_000, 0);
    cluster.await("all is answered", () -> cluster.history().pending() == 0);

    System.out.printf(
        "ms: lane-mates' p90 %d, p99 %d; the hot key's longest wait %d%n",
        millisAt(0.9, mates), millisAt(0.99, mates), millisAt(1, hot));
    assertThat(cluster.marks().get("intake.redirected")).isGreaterThan(PRODUCERS / 4);
    assertThat(millisAt(0.99, mates)).isLessThan(millisAt(1, hot) / 2);
    assertThat(cluster.readAll()).hasSameSizeAs(cluster.history().sends());
  }

  private static int eventsIn(SimNetwork.Frame frame) {
    try {
      return PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.Relayed relayed
          ? EVENTS_PER_APPEND * relayed.requests().size()
          : 1;
    } catch (MalformedException fromAClient) {
      return 1;
    }
  }

  private LaneInfo start() {
    cluster.awaitWhole();
    world.network().latency(3 * MILLISECOND);
    cluster.admin().createTopic("orders", 60, TopicSettings.DEFAULT);
    LaneInfo parent = cluster.admin().laneOf("orders", "hot", "");
    mate =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "m" + i)
            .filter(key -> parent.range().contains(Position.of(key, "")))
            .findFirst()
            .orElseThrow();
    while (producers.size() < PRODUCERS) {
      producers.add(
          cluster.startProducer("orders", ProducerOptions.DEFAULT.withDirectConnections(2)));
    }
    world.runFor(2 * SECOND);
    return parent;
  }

  private void sendFor(int millis, int rise) {
    for (int at = 0; at < millis; at++) {
      if (at % 4 == 0) {
        mates.add(send(mate));
      }
      for (int i = 0; i < rise * at / 1_000_000; i++) {
        hot.add(send("hot"));
      }
      IntStream.range(0, 20).forEach(_ -> send("m" + world.dice().nextInt(10_000)));
      world.runFor(MILLISECOND);
    }
  }

  private Sent send(String key) {
    return world.dice().pick(producers).send(key, "o" + cluster.history().sends().size());
  }

  private static long millisAt(double share, List<Sent> sends) {
    long[] waits = sends.stream().mapToLong(Sent::waitNanos).sorted().toArray();
    return waits[(int) (share * (waits.length - 1))] / MILLISECOND;
  }
}
