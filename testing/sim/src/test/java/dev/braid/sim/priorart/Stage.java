package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where each bug in {@code journal/prior-art.md} is acted out: three nodes, and a topic of one lane
 * that splits only by hand. The cluster checks every promise as it runs, so a test only has to
 * build the race, and show that it happened.
 */
abstract class Stage {
  static final String TOPIC = "orders";
  static final String KEY = "merchant";
  static final String ORDER = "order";
  static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  final SimCluster cluster = SimCluster.start(3);
  final World world = cluster.world();
  final SimAdmin admin = cluster.admin();
  final LaneInfo root = createTopic();
  final SimGroup ledger = cluster.group(TOPIC, "ledger");
  final SimProducer producer = cluster.producer(TOPIC);

  private LaneInfo createTopic() {
    admin.createTopic(TOPIC, 1, BY_HAND);
    return admin.openLanes(TOPIC).getFirst();
  }

  void alter(TopicSettings settings) {
    admin.call(new Operation.AlterTopic(TOPIC, settings), Result.Done.class);
  }

  /** Pipelines events of one order. */
  List<Sent> send(String key, int events) {
    return IntStream.range(0, events).mapToObj(_ -> producer.send(key, ORDER)).toList();
  }

  /** Saves events in every open lane. */
  void fill(int eventsEach) {
    admin.openLanes(TOPIC).forEach(lane -> send(keyIn(lane), eventsEach));
    awaitAnswers();
  }

  static String keyIn(LaneInfo lane) {
    return IntStream.range(0, 1 << 20)
        .mapToObj(i -> KEY + i)
        .filter(key -> lane.range().contains(Position.of(key, ORDER)))
        .findFirst()
        .orElseThrow();
  }

  LaneInfo owner() {
    return admin.laneOf(TOPIC, KEY, ORDER);
  }

  static int logAfter(LaneInfo lane) {
    return lane.log() % 3 + 1;
  }

  LaneInfo moveAway(LaneInfo lane) {
    return admin.move(lane.id(), logAfter(lane));
  }

  Machine leaderOf(LaneInfo lane) {
    return cluster.leaderOf(lane.log()).machine();
  }

  List<Machine> nodes() {
    return cluster.nodes().stream().map(SimNode::machine).toList();
  }

  List<SimWorker> hire(int workers, long costNanos) {
    return IntStream.range(0, workers)
        .mapToObj(_ -> cluster.worker(ledger).costing(costNanos))
        .toList();
  }

  void dismiss(List<SimWorker> workers) {
    workers.forEach(SimWorker::leave);
    cluster.await("they have left", () -> workers.stream().allMatch(SimWorker::isStopped));
    world.runFor(SECOND);
  }

  /** Loses the next acknowledgement, and keeps the producer from retrying until a heal. */
  void loseTheAnswerTo(Runnable send) {
    Trap lost =
        cluster
            .aim()
            .atReply(Reply.Acks.class, _ -> true)
            .drop()
            .then(frame -> world.network().isolate(frame.to()));
    send.run();
    cluster.await("the answer is lost", lost::hasSprung);
  }

  Trap atSealedRefusal(LaneInfo lane) {
    return cluster
        .aim()
        .atReply(
            Reply.Refused.class,
            it -> it.lane() == lane.id() && it.refusal() instanceof Refusal.Sealed);
  }

  Trap atAppendTo(LaneInfo lane) {
    return cluster.aim().atAppendsTo(id -> id == lane.id());
  }

  void losePowerEverywhere() {
    nodes().forEach(Machine::losePower);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
  }

  /** Lets retention remove every trace of a sealed lane that the group has finished. */
  void retire(LaneInfo lane) {
    alter(BY_HAND.withRetention(Duration.ofSeconds(1)));
    world.runFor(130 * SECOND);
    cluster.await("the lane is retired", () -> !admin.view().lanes().contains(lane));
    alter(BY_HAND);
    world.runFor(SECOND);
  }

  void awaitAnswers() {
    cluster.await("every answer", () -> cluster.history().pending() == 0);
  }

  void awaitHandled(int messages) {
    cluster.await(messages + " are handled", () -> ledger.handled().size() >= messages);
  }

  long mark(String name) {
    return cluster.marks().getOrDefault(name, 0L);
  }

  /** The final checks, and one more: no send may have failed. */
  void finish() {
    cluster.finish();
    assertThat(cluster.history().sends()).isNotEmpty().allMatch(Sent::isSaved);
  }
}
