package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller's changes in a cluster that is too large for it to tell each node. */
class BroadcastTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 40, 3, Tuning.DEFAULT);
  private final World world = cluster.world();

  @ParameterizedTest(name = "it is frozen: {0}")
  @ValueSource(booleans = {false, true})
  void nodesPassChangesOnAndMissNoneIfOneOfThemIsDown(boolean frozen) {
    cluster.awaitWhole();
    world.runFor(SECOND);
    Map<Machine, Integer> copies = new LinkedHashMap<>();
    world
        .network()
        .tap(
            frame -> {
              if (isUpdateOf("announced", frame.bytes())) {
                copies.merge(frame.from(), 1, Integer::sum);
              }
              return 0;
            });

    create("announced", 20 * MILLISECOND);
    assertThat(copies.values()).isNotEmpty().allMatch(count -> count <= 16);

    copies.remove(cluster.leaderOf(0).machine());
    if (frozen) {
      List.copyOf(copies.keySet()).getLast().pause();
    } else {
      List.copyOf(copies.keySet()).getLast().losePower();
    }
    create("another", 350 * MILLISECOND);
  }

  private static boolean isUpdateOf(String topic, byte[] frame) {
    try {
      return new String(frame, ISO_8859_1).contains(topic)
          && !(PeerMessage.CODEC.decode(frame) instanceof PeerMessage.OfLog);
    } catch (MalformedException ofAClient) {
      return false;
    }
  }

  private void create(String topic, long withinNanos) {
    cluster.admin().createTopic(topic, 1, TopicSettings.DEFAULT);
    world.runFor(withinNanos);
    assertThat(cluster.nodes())
        .filteredOn(it -> it.isRunning() && !it.machine().isPaused())
        .allMatch(it -> it.broker().view().topic(topic).isPresent());
  }
}
