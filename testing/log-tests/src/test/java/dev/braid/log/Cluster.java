package dev.braid.log;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The replicas of one log in a simulated world. Whatever a test does, it checks that a term has one
 * leader, and that every replica applies the same entries: so nothing acknowledged is ever lost.
 */
final class Cluster {
  static final int LOG = 7;
  static final long ONE_WAY_NANOS = MILLISECOND / 2;

  /** One segment, all in memory. */
  static final LogSettings ROOMY = LogSettings.DEFAULT;

  /** A segment every ten entries or so, of which only the last few are in memory. */
  static final LogSettings CRAMPED = new LogSettings(1000, 64, 500, 100 << 20, 4 << 20, false);

  private static final Codec<LogMessage> CODEC = Codec.of(LogMessage.class);

  record Letter(Node from, Node to, long epoch, LogMessage message) {
    Letter(Node from, Node to, LogMessage message) {
      this(from, to, from.epoch(), message);
    }
  }

  final World world;
  final LogSettings settings;
  final List<Node> nodes = new ArrayList<>();

  /** By node, where that is not a machine of its own. */
  final Map<Integer, String> machines = new HashMap<>();

  /** Sees each message as it is sent, and returns true to lose it. */
  Predicate<Letter> lose = letter -> false;

  /** How many closed segments the state machine still needs. */
  int retainedSegments = Integer.MAX_VALUE;

  /** Zeros that the state machine adds to its state. */
  int statePadding;

  int bodyBytes = Node.BODY_BYTES;
  long acknowledged;
  long longestStallNanos;
  private long acknowledgedAt;
  private long wanted;
  private long proposals;
  private LogInfo info;
  private long infoVersion;
  private final List<Long> history = new ArrayList<>();
  private final Map<Integer, Node> leaders = new HashMap<>();

  /** Founds a log, and waits for its first node to lead it. */
  Cluster(long seed, int size, LogSettings settings) {
    this.world = World.scripted(seed);
    this.settings = settings;
    IntStream.range(0, size).forEach(_ -> add());
    List<ReplicaId> founders = nodes.stream().map(node -> node.id).toList();
    info = LogInfo.founding(LOG, founders);
    nodes.forEach(Node::start);
    await("the first leader", () -> node(1).isServing());
    want(List.of());
    write(1);
    awaitAgreement();
  }

  Cluster(LogSettings settings) {
    this(1, 3, settings);
  }

  Node add() {
    nodes.add(new Node(this, new ReplicaId(nodes.size() + 1, infoVersion)));
    return nodes.getLast();
  }

  Node node(int id) {
    return nodes.get(id - 1);
  }

  Optional<Node> leader() {
    return nodes.stream().filter(Node::isServing).findFirst();
  }

  /** Speaks for the controller. With no replicas named, it leaves the log as it is. */
  void want(List<Node> replicas) {
    info =
        new LogInfo(LOG, replicas.stream().map(node -> node.id).toList(), info.voters(), 0, 0, 1);
    infoVersion++;
    nodes.forEach(this::direct);
  }

  void direct(Node node) {
    if (node.isUp()) {
      node.replica.direct(info, infoVersion);
    }
  }

  /** Has whoever leads propose entries, one after another, until so many more are acknowledged. */
  void offer(long entries) {
    wanted = acknowledged + entries;
    acknowledgedAt = world.now();
    longestStallNanos = 0;
    nodes.stream().filter(Node::isUp).forEach(node -> node.run(node::onRest));
  }

  void write(int entries) {
    offer(entries);
    await(entries + " acknowledgements", () -> acknowledged >= wanted);
  }

  void await(String what, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 60 * SECOND))
        .as(
            () ->
                what
                    + " among "
                    + nodes.stream().filter(Node::isUp).map(node -> node.replica.report()).toList())
        .isTrue();
  }

  /** Waits until every node that is up has applied all that any ever did. */
  void awaitAgreement() {
    await(
        "agreement",
        () ->
            nodes.stream()
                .filter(Node::isUp)
                .allMatch(node -> node.applied.size() == history.size()));
  }

  void isolate(Node node) {
    lose = letter -> letter.from == node || letter.to == node;
  }

  void heal() {
    lose = letter -> false;
  }

  void send(Node from, ReplicaId to, long epoch, LogMessage message) {
    Letter letter = new Letter(from, node(to.node()), epoch, CODEC.decode(CODEC.encode(message)));
    if (!lose.test(letter)) {
      world.after(ONE_WAY_NANOS, () -> deliver(letter));
    }
  }

  void deliver(Letter letter) {
    if (letter.to.isUp()) {
      letter.to.run(() -> letter.to.replica.receive(letter.from.id, letter.epoch, letter.message));
    }
  }

  /** A value that was never proposed before, or 0 if enough have been acknowledged. */
  long nextProposal() {
    return acknowledged < wanted ? ++proposals : 0;
  }

  void onAcknowledged() {
    acknowledged++;
    longestStallNanos = Math.max(longestStallNanos, world.now() - acknowledgedAt);
    acknowledgedAt = world.now();
  }

  void onApplied(int place, long value) {
    if (place == history.size()) {
      history.add(value);
    }
    assertThat(value).as("what was applied at %d", place).isEqualTo(history.get(place));
  }

  void onLeading(Node node, int term) {
    assertThat(leaders.put(term, node)).as("an earlier leader of term %d", term).isNull();
    assertThat(node.applied.size()).as("entries on the new leader").isEqualTo(history.size());
  }
}
