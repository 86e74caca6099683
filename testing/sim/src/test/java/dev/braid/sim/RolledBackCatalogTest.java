package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log goes back to before a change of the catalog, and serves while the controller is frozen. */
class RolledBackCatalogTest {
  private static final TopicSettings LONG = TopicSettings.DEFAULT.withSplitting(false);

  private SimCluster cluster = SimCluster.launch(World.scripted(), 5, 1, Tuning.DEFAULT);
  private World world = cluster.world();
  private SimGroup group;
  private List<SimNode> controlling;

  @Test
  void itDropsNothingByTheOldRetention() {
    Sent sent =
        saveAfterLosing(
            LONG.withRetention(Duration.ofSeconds(3)),
            () ->
                cluster.admin().call(new Operation.AlterTopic("orders", LONG), Result.Done.class));

    assertThat(cluster.readAll()).contains(sent);
  }

  @Test
  void aGroupThatBeganAtTheEndSkipsNothingLater() {
    Sent sent =
        saveAfterLosing(
            LONG,
            () ->
                group =
                    cluster.group("orders", "ledger", new GroupSettings(GroupSettings.END, true)));

    cluster.worker(group);
    world.runFor(10 * SECOND);
    assertThat(group.handled()).contains(sent);
  }

  /** The log's node may get a directory that has the group, and not yet its confirmation. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {2, 3, 4, 5, 7, 12, 18})
  void norDoesItWhicheverNodeFirstTellsOfTheGroup(int seed) {
    cluster = SimCluster.launch(World.scripted(seed), 5, 1, Tuning.DEFAULT);
    world = cluster.world();

    aGroupThatBeganAtTheEndSkipsNothingLater();
  }

  /** The controller sends what is new since the version that a node had before it went back. */
  @Test
  void norDoesItDropAnyAfterAnUpdateWithAGap() {
    List<SimNode> three = moveOffTheController(LONG.withRetention(Duration.ofSeconds(3)));
    SimProducer producer = cluster.producer("orders");
    var copies = three.stream().map(it -> it.machine().disk().backUp()).toList();
    cluster.admin().call(new Operation.AlterTopic("orders", LONG), Result.Done.class);
    long version = cluster.admin().view().version();
    Trap news =
        cluster
            .aim()
            .atPeerFrame(
                it ->
                    three.stream().anyMatch(node -> node.machine() == it.to())
                        && fillsTheGapBelow(version, it.bytes()))
            .always()
            .drop();
    goBack(three, copies);
    Sent sent = producer.send("merchant", "");
    cluster.await("it is saved", sent::isSaved);
    world.runFor(12 * SECOND);
    news.disarm();
    world.runFor(10 * SECOND);

    assertThat(cluster.readAll()).contains(sent);
  }

  private static boolean fillsTheGapBelow(long version, byte[] frame) {
    try {
      return switch (PeerMessage.CODEC.decode(frame)) {
        case PeerMessage.Update it -> it.since() < version;
        case PeerMessage.OfLog it ->
            it.log() == Ids.CONTROLLER_LOG && it.message() instanceof LogMessage.Append;
        default -> false;
      };
    } catch (MalformedException greeting) {
      return false;
    }
  }

  private void goBack(List<SimNode> three, List<SimDisk.Backup> copies) {
    three.forEach(it -> it.machine().kill());
    three.forEach(it -> it.machine().disk().restore(copies.get(three.indexOf(it))));
    three.forEach(SimNode::start);
  }

  /** Gives the nodes of its log, which has one of the controller's. */
  private List<SimNode> moveOffTheController(TopicSettings first) {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, first);
    world.runFor(10 * SECOND);
    List<LogInfo> logs = cluster.admin().view().logs();
    controlling = nodesOf(logs.getFirst());
    List<SimNode> three =
        logs.stream()
            .map(this::nodesOf)
            .filter(it -> it.stream().filter(controlling::contains).count() == 1)
            .findFirst()
            .orElseThrow();
    Rollback.moveTo(cluster.admin(), "orders", three.stream().map(SimNode::id).toList());
    world.runFor(400 * SECOND); // A parent on the frozen nodes would hold back every trim.
    return three;
  }

  private Sent saveAfterLosing(TopicSettings first, Runnable change) {
    List<SimNode> three = moveOffTheController(first);
    SimProducer producer = cluster.producer("orders");
    var copies = three.stream().map(it -> it.machine().disk().backUp()).toList();
    change.run();
    controlling.stream().filter(it -> !three.contains(it)).forEach(it -> it.machine().pause());
    goBack(three, copies);
    Sent sent = producer.send("merchant", "");
    cluster.await("it is saved", sent::isSaved);
    world.runFor(12 * SECOND);
    controlling.stream().filter(it -> !three.contains(it)).forEach(it -> it.machine().resume());
    world.runFor(10 * SECOND);
    return sent;
  }

  private List<SimNode> nodesOf(LogInfo log) {
    return log.voters().stream().map(it -> cluster.nodes().get(it.node() - 1)).toList();
  }
}
