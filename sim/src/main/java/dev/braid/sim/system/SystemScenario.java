package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.fault.Target;
import dev.braid.sim.raft.LogScenario;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The whole system: sales come and go while faults strike, workers churn and an operator meddles.
 * Then all that stops, and everything must recover. Limits are shrunk, so that a few thousand
 * messages reach what would take millions.
 */
public final class SystemScenario implements Target {
  static final String TOPIC = "orders";

  private final World world;
  private final Dice dice;
  private final Tuning tuning;
  private final SimCluster cluster;

  private SystemScenario(World world) {
    this.world = world;
    this.dice = world.dice().fork();
    this.tuning = tuning(dice);
    int size = dice.pick(List.of(1, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5));
    this.cluster = SimCluster.start(world, size, LogScenario.settings(dice), tuning);
    world.say(size + " nodes, " + tuning);
  }

  public static Map<String, Long> play(World world) {
    return new SystemScenario(world).play();
  }

  private static Tuning tuning(Dice dice) {
    return new Tuning(
        dice.chance(0.15) ? 2 : 1,
        dice.scale(MILLISECOND, 20 * MILLISECOND),
        dice.scale(200, 2_000),
        dice.scale(100 << 10, 4 << 20),
        dice.scale(200, 2_000),
        dice.scale(2_000, 60_000),
        dice.scale(1_000, 10_000),
        dice.scale(1 << 10, 256 << 10));
  }

  private Map<String, Long> play() {
    boolean backlog = dice.chance(0.1); // One lane that never splits, so that it must be sliced.
    int lanes = backlog ? 1 : dice.between(1, 4);
    TopicSettings settings = retention();
    cluster.admin().createTopic(TOPIC, lanes, settings.withSplitting(!backlog));
    Nemesis nemesis = new Nemesis(world, this);
    Workers workers = new Workers(cluster, dice.fork());
    Shoppers shoppers = new Shoppers(cluster, dice.fork(), tuning.laneMessagesPerSecond());
    Operator operator = new Operator(cluster, dice.fork());

    long span = dice.between(2 * SECOND, 10 * SECOND);
    long end = world.now() + span;
    nemesis.unleash();
    workers.churnUntil(end);
    shoppers.shopUntil(end);
    if (backlog) {
      shoppers.flood();
    } else {
      operator.meddleUntil(end);
    }
    if (backlog || dice.chance(0.3)) {
      boolean kept = settings.equals(TopicSettings.DEFAULT);
      world.after(dice.between(0, span - 1), () -> workers.addLateGroup(kept));
    }
    world.runFor(span);

    nemesis.calm();
    workers.settle();
    operator.settle();
    cluster.awaitWhole();
    workers.endExcuses();
    requireWritable();
    cluster.finish();
    if (settings.equals(TopicSettings.DEFAULT) && dice.chance(0.2)) {
      workers.replay();
      cluster.finish();
    }
    cluster.await(
        Promise.RECOVERS,
        () -> openLanes().size() <= lanes,
        () -> "lanes did not merge back to " + lanes + ": " + openLanes());
    cluster.awaitWhole();

    Map<String, Long> marks = cluster.marks();
    nemesis.used().forEach(fault -> marks.put("fault " + fault, 1L));
    cluster.history().sends().forEach(sent -> marks.put("answer " + sent.answer(), 1L));
    cluster.lineage().seals().forEach(seal -> marks.put("seal " + seal.kind(), 1L));
    cluster.nodes().stream()
        .filter(SimNode::isDestroyed)
        .forEach(_ -> marks.put("node destroyed", 1L));
    return marks;
  }

  private TopicSettings retention() {
    return switch (dice.nextInt(4)) {
      case 0 -> new TopicSettings(dice.scale(100, 3_000), Long.MAX_VALUE, true);
      case 1 -> TopicSettings.DEFAULT.withRetentionBytes(dice.scale(1 << 10, 64 << 10));
      default -> TopicSettings.DEFAULT;
    };
  }

  private void requireWritable() {
    SimProducer producer = cluster.producer(TOPIC);
    List<Sent> probes = IntStream.range(0, 20).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.await("a new producer's sends are answered", () -> producer.pending() == 0);
    probes.forEach(sent -> Promise.RECOVERS.require(sent.isSaved(), sent::toString));
  }

  private List<LaneInfo> openLanes() {
    ClusterView view = cluster.nodeOn(nodes().getFirst()).broker().view();
    return view.openLanes(view.topic(TOPIC).orElseThrow().id());
  }

  @Override
  public List<Machine> nodes() {
    return cluster.nodes().stream()
        .filter(node -> !node.isDestroyed())
        .map(SimNode::machine)
        .toList();
  }

  @Override
  public boolean destroy(Machine node) {
    boolean spare = nodes().size() > 3;
    if (spare) {
      cluster.nodeOn(node).destroy();
    }
    return spare;
  }

  @Override
  public List<Machine> clients() {
    return cluster.clients().stream().filter(Machine::isUp).toList();
  }

  @Override
  public void start(Machine node) {
    cluster.nodeOn(node).start();
  }

  @Override
  public void stop(Machine node) {
    cluster.nodeOn(node).stop();
  }

  @Override
  public boolean isWhole() {
    return cluster.isWhole();
  }
}
