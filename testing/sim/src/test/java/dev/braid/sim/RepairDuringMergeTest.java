package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.sim.check.Marker;
import dev.braid.sim.check.PlainBytes;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimNetwork.Frame;
import dev.braid.sim.world.World;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica asks a peer what it has for one damaged segment, and merges that segment with its
 * neighbours before the answer arrives. The merge succeeds, since the damage is in no record. The
 * answer must not then take the place of the whole merged segment.
 *
 * <p>The control is the same story with a prompt answer.
 */
class RepairDuringMergeTest {
  private static final String TOPIC = "orders";
  private static final int ENTRIES_PER_SEGMENT = 16;

  /** The defaults, but for segments that close early and a small cache. */
  private static final LogSettings SMALL =
      new LogSettings(64 << 20, ENTRIES_PER_SEGMENT, 256, 100 << 20, 4 << 20, false);

  /** This puts a pass of the scrubber just before the merge. */
  private static final int UNLUCKY_MILLIS = 2_000;

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final LaneInfo lane = createTopic();
  private final SimNode leader = cluster.leaderOf(lane.log());
  private final SimProducer producer = cluster.producer(TOPIC);

  /** The scrubber makes a pass every ten seconds or so, and this tries each phase of that. */
  @ParameterizedTest(name = "shifted by {0} ms")
  @MethodSource("shifts")
  void aRepairKeepsTheNeighboursOfItsSegment(int shiftMillis) {
    repairSegmentTwo(shiftMillis, 600);

    assertThat(messagesOn(List.of(leader))).isEqualTo(cluster.history().sends().size());
  }

  /** The group waits until some later merge happens to span the hole, if one ever does. */
  @ParameterizedTest(name = "the answer is late by {0} ms")
  @ValueSource(ints = {0, 600})
  void aGroupGetsEveryMessage(int answerMillis) {
    repairSegmentTwo(UNLUCKY_MILLIS, answerMillis);
    closeSegments(5);

    SimGroup ledger = cluster.group(TOPIC, "ledger");
    cluster.worker(ledger);
    world.runFor(45 * SECOND);

    assertThat(cluster.isWhole()).isTrue();
    assertThat(ledger.handled().size()).isEqualTo(cluster.history().sends().size());
  }

  /** The two followers' disks are never touched. Each in turn is away for five minutes. */
  @ParameterizedTest(name = "the answer is late by {0} ms")
  @ValueSource(ints = {0, 600})
  void aRollingRestartLeavesACopyOfEveryMessage(int answerMillis) {
    repairSegmentTwo(UNLUCKY_MILLIS, answerMillis);

    int segments = 16;
    for (SimNode follower : followers()) {
      follower.machine().kill();
      closeSegments(segments + 1);
      world.runFor(300 * SECOND);
      follower.start();
      cluster.awaitWhole();
      segments *= 4;
    }

    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
    assertThat(messagesOn(cluster.nodes())).isEqualTo(cluster.history().sends().size());
  }

  static IntStream shifts() {
    return IntStream.rangeClosed(0, 21).map(step -> 500 * step);
  }

  private void repairSegmentTwo(int shiftMillis, int answerMillis) {
    closeSegments(2);
    world.runFor(2 * SECOND + shiftMillis * MILLISECOND);
    closeSegments(3); // A minute later, the leader merges these.
    long mergeAt = world.now() + 60 * SECOND;

    // A restart begins a replica's minute afresh, so the followers merge later.
    world.runFor(20 * SECOND);
    for (SimNode follower : followers()) {
      follower.machine().kill();
      follower.start();
      cluster.awaitWhole();
    }
    world.runFor(mergeAt - 5 * SECOND - world.now());

    // Four bytes of an entry's header. The scrubber finds that, and asks a peer for segment 2.
    leader.machine().disk().spoil(folderOn(leader), Segment.logFile(2), 0, 4, false);
    cluster
        .aim()
        .atPeerFrame(frame -> frame.to() == leader.machine() && isListOfSegments(frame))
        .hold(answerMillis * MILLISECOND);
    world.runFor(60 * SECOND);
  }

  private void closeSegments(int count) {
    while (lastIndex() < count * ENTRIES_PER_SEGMENT) {
      save();
    }
  }

  private List<SimNode> followers() {
    return cluster.nodes().stream().filter(it -> it != leader).toList();
  }

  private LaneInfo createTopic() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    return cluster.admin().openLanes(TOPIC).getFirst();
  }

  private void save() {
    Sent sent = producer.send("merchant", "order");
    cluster.await("it is saved", sent::isSaved);
  }

  private long lastIndex() {
    return leader.broker().report().replicas().stream()
        .filter(it -> it.log() == lane.log())
        .findAny()
        .orElseThrow()
        .lastIndex();
  }

  private static boolean isListOfSegments(Frame frame) {
    try {
      return PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.OfLog it
          && it.message() instanceof LogMessage.Segments;
    } catch (MalformedException aGreeting) {
      return false;
    }
  }

  private String folderOn(SimNode node) {
    return node.machine().disk().folders().stream()
        .filter(it -> it.startsWith("log-" + lane.log() + "-"))
        .findAny()
        .orElseThrow();
  }

  /** How many different messages are in the files of these nodes. */
  private int messagesOn(List<SimNode> nodes) {
    BitSet found = new BitSet();
    for (SimNode node : nodes) {
      Files files = (Files) node.machine().disk().open(folderOn(node));
      for (String file : files.list()) {
        Marker.find(PlainBytes.of(files, file).orElseThrow(), Integer.MAX_VALUE, found::set);
      }
    }
    return found.cardinality();
  }
}
