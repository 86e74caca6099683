package dev.braid.sim.system;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.RetentionHistory;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/** The main topic, which lasts the whole run, and its retention, which may change. */
final class Orders {
  static final String TOPIC = "orders";

  private final SimCluster cluster;
  private final Commands commands;
  private final Dice dice;
  private final boolean oneLane;
  private final int lanes;
  private final RetentionHistory retention;
  private boolean changing;
  private TopicSettings next;

  /** Runs the world until the topic exists. */
  Orders(SimCluster cluster, Commands commands, Dice dice) {
    this.cluster = cluster;
    this.commands = commands;
    this.dice = dice;
    this.oneLane = dice.chance(0.1);
    this.lanes = oneLane ? 1 : dice.between(1, 4);
    TopicSettings settings = drawSettings();
    this.retention = new RetentionHistory(cluster.world(), cluster.history(), TOPIC, settings);
    cluster.lineage().watch(retention::onLed);
    cluster.admin().createTopic(TOPIC, lanes, settings);
  }

  private TopicSettings drawSettings() {
    TopicSettings settings =
        switch (dice.nextInt(4)) {
          case 0 -> TopicSettings.DEFAULT.withRetention(Duration.ofMillis(dice.scale(100, 10_000)));
          case 1 -> TopicSettings.DEFAULT.withRetentionBytes(dice.scale(1 << 10, 64 << 10));
          default -> TopicSettings.DEFAULT;
        };
    return settings.withSplitting(!oneLane);
  }

  /** Whether it has one lane that never splits, so that a backlog must be sliced. */
  boolean isOneLane() {
    return oneLane;
  }

  RetentionHistory retention() {
    return retention;
  }

  void changeRetention() {
    change(drawSettings());
  }

  /** One change at a time, so that it is known which is the last. */
  private void change(TopicSettings settings) {
    next = settings;
    if (!changing) {
      changing = true;
      retention.mayBe(settings);
      commands.insist(new Operation.AlterTopic(TOPIC, settings), () -> onChanged(settings));
    }
  }

  private void onChanged(TopicSettings settings) {
    retention.confirmLast();
    changing = false;
    if (!next.equals(settings)) {
      change(next);
    }
  }

  void awaitMerged() {
    cluster.await(
        Promise.RECOVERS,
        () -> openLanes().size() <= lanes,
        () -> "lanes did not merge back to " + lanes + ": " + openLanes());
  }

  private List<LaneInfo> openLanes() {
    SimNode node = cluster.nodes().stream().filter(SimNode::isRunning).findFirst().orElseThrow();
    ClusterView view = node.broker().view();
    return view.openLanes(view.topic(TOPIC).orElseThrow().id());
  }
}
