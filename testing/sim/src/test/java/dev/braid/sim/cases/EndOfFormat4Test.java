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
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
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

  /** Nothing dated those lanes, and an empty one looks like any other. */
  @Test
  void afterARaiseTo5TheyClaimNothingBeforeTheirFirstLaterMessageOrTheNextRaise() {
    cluster.awaitWhole();
    long empty = laneOf("empty");
    long idle = laneOf("idle");
    long busy = laneOf("busy");
    sendTo("idle");
    sendTo("busy");
    world.runFor(60 * SECOND);
    long raisedAt = clusterMillis();
    admin.call(new Operation.RaiseFormat(5), Result.Done.class);
    world.runFor(SECOND);
    sendTo("busy");
    long firstLater = dateOf(busy);
    long later = laneOf("later");
    sendTo("busy");

    assertThat(firstLater).isGreaterThan(raisedAt);
    assertThat(List.of(dateOf(empty), dateOf(idle))).allMatch(it -> it > firstLater);

    admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
    List<Long> dates = List.of(dateOf(empty), dateOf(idle));
    sendTo("busy");
    cluster.nodes().forEach(it -> it.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    assertThat(List.of(dateOf(empty), dateOf(idle))).isEqualTo(dates).allMatch(it -> it > raisedAt);
    assertThat(dateOf(busy)).isEqualTo(firstLater);
    assertThat(dateOf(later)).isZero();
  }

  private long clusterMillis() {
    admin.createTopic("now", 1, TopicSettings.DEFAULT);
    return admin.view().topics().getLast().createdMillis();
  }

  private void sendTo(String topic) {
    SimProducer producer = cluster.producer(topic);
    cluster.await("it is saved", producer.send("merchant", "")::isSaved);
    producer.crash();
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
