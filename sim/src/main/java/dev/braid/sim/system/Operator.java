package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.List;

/** Gives orders at random, going by a view that may be stale. Any of them may be refused. */
final class Operator {
  private static final int MOST_NODES = 5;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private int unanswered;

  Operator(SimCluster cluster, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
  }

  void meddleUntil(long end) {
    long gapNanos = dice.scale(100 * MILLISECOND, 10 * SECOND);
    world.repeatUntil(
        end, gapNanos, dice, () -> meddle(dice.pick(cluster.nodes()).broker().view()));
  }

  private void meddle(ClusterView view) {
    List<LaneInfo> lanes =
        view.topic(SystemScenario.TOPIC).map(it -> view.openLanes(it.id())).orElse(List.of());
    if (lanes.isEmpty()) {
      return;
    }
    int index = dice.nextInt(lanes.size());
    long lane = lanes.get(index).id();
    int size = cluster.nodes().size();
    switch (dice.nextInt(14)) {
      case 0, 1, 2 -> order(new Operation.SplitLane(lane, dice.between(2, 4)));
      case 3, 4, 5 -> order(new Operation.MoveLane(lane, dice.pick(view.logs()).id()));
      case 6, 7, 8 ->
          order(
              new Operation.MergeLanes(lane, List.of(lanes.get((index + 1) % lanes.size()).id())));
      case 9 -> order(new Operation.DrainNode(dice.between(1, size), dice.chance(0.7)));
      case 10 -> order(new Operation.CreateTopic("spare", 2, TopicSettings.DEFAULT));
      case 11 -> order(new Operation.EnsureGroup("spare", "idle", GroupSettings.DEFAULT));
      case 12 -> order(new Operation.DeleteTopic("spare"));
      default -> {
        if (size > 1 && size < MOST_NODES) {
          cluster.addNode();
        }
      }
    }
  }

  private void order(Operation operation) {
    unanswered++;
    world.say("the operator orders " + operation);
    cluster
        .admin()
        .start(
            operation,
            result -> {
              unanswered--;
              world.say(operation + " got " + result);
            });
  }

  /** Waits for the answers to its orders, and does what the loss of a node asks of an operator. */
  void settle() {
    boolean bereaved = cluster.nodes().stream().anyMatch(SimNode::isDestroyed);
    if (bereaved) {
      // A replica that restarted while another was gone waits for this. Its disk is sound.
      cluster.await(
          "the rest are running",
          () -> cluster.nodes().stream().allMatch(node -> node.isRunning() || node.isDestroyed()));
      world.runFor(2 * SECOND);
      cluster.nodes().forEach(cluster.admin()::vouch);
    }
    cluster.await("the operator's orders are answered", () -> unanswered == 0);
    if (bereaved) {
      cluster
          .nodes()
          .forEach(node -> cluster.admin().call(new Operation.DrainNode(node.id(), false)));
    }
  }
}
