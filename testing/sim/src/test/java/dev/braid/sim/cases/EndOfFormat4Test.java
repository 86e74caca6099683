package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;

/** Any lane of format 4 may be part of a copy, even an empty one, so the raise dates them all. */
class EndOfFormat4Test {
  private final World world = World.scripted();
  private final SimCluster cluster =
      SimCluster.launch(world, 3, LogSettings.DEFAULT, Format.FIRST_ROLLING);
  private final SimAdmin admin = cluster.admin();

  @Test
  void itsLanesAreDatedOnceAndLaterOnesAreNot() {
    cluster.awaitWhole();
    long old = laneOf("old");
    admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
    assertThat(dateOf(old)).as("at once").isPositive();
    long later = laneOf("later");
    long millis = dateOf(old);

    SimNode leader = cluster.leaderOf(Ids.logOf(old));
    leader.machine().kill();
    world.runFor(5 * SECOND);
    leader.start();
    cluster.awaitWhole();
    assertThat(dateOf(old)).isEqualTo(millis);
    assertThat(dateOf(later)).isZero();
  }

  private long laneOf(String topic) {
    admin.createTopic(topic, 1, TopicSettings.DEFAULT);
    world.runFor(5 * SECOND);
    return admin.openLanes(topic).getFirst().id();
  }

  private long dateOf(long lane) {
    return admin.call(new Operation.DateCopies(lane), Result.LastCopy.class).millis();
  }
}
