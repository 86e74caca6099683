package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.run.Campaign;
import dev.braid.sim.system.SystemScenario;
import dev.braid.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each node's logs run on two loops of their own, and hear of their node late. */
class LateLogsTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final String TOPIC = "orders";

  private final World world = World.scripted().withLogLoops(2);

  @Test
  void theSystemKeepsItsPromises() {
    Campaign campaign =
        Campaign.run(
            it -> SystemScenario.play(it.withLogLoops(2)), 1, 40, CORES, System.out::println);

    assertThat(campaign.failures()).isEmpty();
  }

  /** Its frames would leave under the new incarnation, though it made them under the old. */
  @Test
  void aLogThatHasYetToHearOfItsFenceReachesNoPeer() {
    SimCluster cluster = start();
    SimNode original = cluster.nodes().getLast();
    world.network().isolate(original.machine());
    SimNode twin = cluster.replace(original);
    cluster.awaitWhole();
    twin.destroy();
    cluster.reinstate(original);

    original.deafenLogs(20 * SECOND);
    world.network().heal();
    cluster.await("it learns that it was fenced", () -> original.timesFenced() == 1);
    world.runFor(SECOND);
    Trap late =
        cluster
            .aim()
            .atPeerFrame(it -> it.from() == original.machine() && isOfALogOfLanes(it.bytes()))
            .always();
    world.runFor(8 * SECOND);

    assertThat(late.count()).isZero();
    assertThat(cluster.marks()).containsKey("node.late_frame_dropped");
    cluster.awaitWhole();
    sendToEveryLane(cluster);
  }

  @Test
  void aFrameForLogsOnTwoLoopsIsSavedOnce() {
    SimCluster cluster = start();
    cluster.nodes().getFirst().machine().kill();
    world.runFor(5 * SECOND); // One of the other two now leads two logs.
    Trap mixed = cluster.aim().atRequest(Request.Appends.class, it -> logsIn(it) > 1).always();

    sendToEveryLane(cluster);

    assertThat(mixed.hasSprung()).isTrue();
  }

  /** Only the log checks an entry, and the session that brought it is not there to be ended. */
  @Test
  void anEntryThatIsDamagedOnItsWayStopsNoNode() {
    SimCluster cluster = start();
    cluster
        .aim()
        .atPeerFrame(it -> endsInAnEntry(it.bytes()))
        .then(it -> it.bytes()[it.bytes().length - 1] ^= 1);

    sendToEveryLane(cluster);

    assertThat(cluster.marks()).containsKey("node.malformed_frame_dropped");
  }

  private static boolean endsInAnEntry(byte[] frame) {
    return isOfALogOfLanes(frame)
        && ((PeerMessage.OfLog) PeerMessage.CODEC.decode(frame)).message()
            instanceof LogMessage.Append append
        && !append.frames().isEmpty();
  }

  private SimCluster start() {
    SimCluster cluster = SimCluster.start(world, 3, LogSettings.DEFAULT, Tuning.DEFAULT);
    cluster.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT.withSplitting(false));
    return cluster;
  }

  private void sendToEveryLane(SimCluster cluster) {
    cluster.worker(cluster.group(TOPIC, "ledger"));
    SimProducer producer = cluster.producer(TOPIC);
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
    assertThat(cluster.marks()).doesNotContainKey("intake.duplicate");
    cluster.nodes().stream().filter(it -> !it.isRunning()).forEach(SimNode::start);
    cluster.finish();
  }

  private static int logsIn(Request.Appends appends) {
    Set<Integer> logs = new HashSet<>();
    for (AppendsReader each = appends.reader(); each.next(); ) {
      logs.add(Ids.logOf(each.lane()));
    }
    return logs.size();
  }

  static boolean isOfALogOfLanes(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.OfLog it
          && it.log() != Ids.CONTROLLER_LOG;
    } catch (MalformedException aGreeting) {
      return false;
    }
  }
}
