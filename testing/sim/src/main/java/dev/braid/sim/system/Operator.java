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
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives commands at random times and just after faults, going by a view that may be stale. Each
 * seed draws its own kinds of command.
 */
public final class Operator {
  public enum Action {
    SPLIT,
    MOVE,
    MERGE,
    DRAIN,
    ADD_NODE,
    VOUCH,
    /** Creates or deletes a topic that nobody uses, or its group. */
    SPARE_TOPIC,
    RECREATE_TOPIC,
    RECREATE_GROUP,
    SEEK,
    RETENTION
  }

  private static final int MOST_NODES = 6;

  /** With every fault healed, a log that has no leader for this long has stopped. */
  private static final long STOPPED_NANOS = 10 * SECOND;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final Nemesis nemesis;
  private final Commands commands;
  private final Orders orders;
  private final LateGroup audit;
  private final List<Action> mix;
  private final Set<Action> used = EnumSet.noneOf(Action.class);
  private final Set<Integer> vouchedFor = new TreeSet<>();
  private final Refunds refunds;
  private final KnownStops stops;
  private Set<String> knownBugs = Set.of();

  Operator(
      SimCluster cluster,
      Nemesis nemesis,
      KnownStops stops,
      Commands commands,
      Orders orders,
      LateGroup audit) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = world.dice().fork();
    this.nemesis = nemesis;
    this.commands = commands;
    this.orders = orders;
    this.audit = audit;
    this.mix = dice.swarm(List.of(Action.values()), dice.pick(List.of(0.25, 0.6, 1.0)));
    this.refunds = new Refunds(cluster, commands, dice.fork());
    this.stops = stops;
  }

  /** Runs the world until the topics that it will work on exist. */
  void prepare() {
    if (mix.contains(Action.RECREATE_TOPIC) || dice.chance(0.2)) {
      refunds.create();
      commands.awaitAnswers();
    }
  }

  void workUntil(long end, long stretch) {
    commands.startDelaying();
    refunds.sendUntil(end, stretch);
    world.repeatUntil(end, stretch * dice.scale(100 * MILLISECOND, 5 * SECOND), dice, this::act);
    double reactChance = dice.pick(List.of(0.0, 0.2, 0.6));
    nemesis.onStrike(
        () -> {
          long delay = dice.scale(MILLISECOND, 3 * SECOND);
          if (dice.chance(reactChance) && world.now() + delay < end) {
            world.after(delay, this::act);
          }
        });
  }

  private void act() {
    Action action = dice.pick(mix);
    SimNode node = dice.pick(cluster.nodes());
    used.add(action);
    switch (action) {
      case SPLIT, MOVE, MERGE -> seal(action, node.broker().view());
      case DRAIN -> commands.send(new Operation.DrainNode(node.id(), dice.chance(0.7)));
      case ADD_NODE -> addNode();
      case VOUCH -> vouchIfTrue(node);
      case SPARE_TOPIC ->
          commands.send(
              dice.pick(
                  List.of(
                      new Operation.CreateTopic("spare", 2, TopicSettings.DEFAULT),
                      new Operation.EnsureGroup("spare", "idle", GroupSettings.DEFAULT),
                      new Operation.DeleteTopic("spare"))));
      case RECREATE_TOPIC -> refunds.recreate();
      case RECREATE_GROUP -> audit.recreate();
      case SEEK -> audit.seek();
      case RETENTION -> orders.changeRetention();
    }
  }

  private void seal(Action action, ClusterView view) {
    String topic = refunds.exists() && dice.nextBoolean() ? Refunds.TOPIC : Orders.TOPIC;
    List<LaneInfo> lanes = view.topic(topic).map(it -> view.openLanes(it.id())).orElse(List.of());
    if (lanes.isEmpty() || (topic.equals(Orders.TOPIC) && orders.isOneLane())) {
      return;
    }
    int index = dice.nextInt(lanes.size());
    long lane = lanes.get(index).id();
    long next = lanes.get((index + 1) % lanes.size()).id();
    commands.send(
        switch (action) {
          case SPLIT -> new Operation.SplitLane(lane, dice.between(2, 4));
          case MOVE -> new Operation.MoveLane(lane, dice.pick(view.logs()).id());
          default -> new Operation.MergeLanes(lane, List.of(next));
        });
  }

  private void addNode() {
    if (cluster.nodes().size() > 1 && cluster.nodes().size() < MOST_NODES) {
      cluster.addNode();
    }
  }

  private void vouchIfTrue(SimNode node) {
    if (nemesis.mayBeVouchedFor(node.machine())) {
      nemesis.onVouch();
      vouchedFor.add(node.id());
      cluster.admin().vouch(node);
    }
  }

  /**
   * A vouch may let the controller commit the admission of a disk that was used before it. That
   * fences the disk that is back, on this node or another, and revokes any vouch for it.
   */
  private void vouchAndRepeatIfFenced(List<SimNode> heldBack, List<SimNode> left) {
    for (SimNode node : left) {
      long fenced = node.timesFenced();
      if (heldBack.contains(node)) {
        vouchIfTrue(node);
      }
      world.after(
          2 * SECOND,
          () -> {
            if (node.timesFenced() > fenced
                && (heldBack.contains(node) || vouchedFor.contains(node.id()))) {
              vouchIfTrue(node);
            }
          });
    }
  }

  /**
   * Waits for the answers to its commands, and does what the loss of a node asks of an operator.
   */
  void settle() {
    commands.stopDelaying();
    List<SimNode> left = cluster.nodes().stream().filter(node -> !node.isDestroyed()).toList();
    boolean lostOne = left.size() < cluster.nodes().size();
    if (lostOne) {
      if (left.size() < 3) {
        cluster.addNode();
      }
      cluster.await("the rest are running", () -> left.stream().allMatch(SimNode::isRunning));
      world.runFor(2 * SECOND);
      for (long end = world.now() + STOPPED_NANOS; world.now() < end && stops.isAnyStopped(); ) {
        world.runFor(100 * MILLISECOND);
      }
    }
    List<SimNode> heldBack = lostOne ? stops.match() : List.of();
    String bug = Restarts.BUG;
    if (lostOne && heldBack.isEmpty()) {
      heldBack = stops.matchFounders();
      bug = KnownStops.LOST_AT_FOUNDING;
    }
    if (!heldBack.isEmpty()) {
      knownBugs = Set.of(bug);
      // The seed is counted apart, and goes on so that its safety is still checked.
      world.say("stopped by " + knownBugs);
      if (stops.isAnyBound()) {
        world.after(STOPPED_NANOS, () -> stops.match().forEach(this::vouchIfTrue));
      }
      vouchAndRepeatIfFenced(heldBack, left);
    }
    commands.awaitAnswers();
    if (lostOne) {
      cluster.nodes().forEach(node -> commands.send(new Operation.DrainNode(node.id(), false)));
      commands.awaitAnswers();
    }
  }

  /** The open bugs that had stopped a log until it vouched. */
  Set<String> knownBugs() {
    return knownBugs;
  }

  Refunds refunds() {
    return refunds;
  }

  Set<Action> used() {
    return used;
  }
}
