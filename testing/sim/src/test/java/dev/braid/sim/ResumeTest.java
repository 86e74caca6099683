package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three nodes. C has been cut off for 20 s, so A and B are partners, and each has memos. C is cut
 * off, and not killed, so that it is ready to elect any old copy that it meets.
 */
class ResumeTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final SimNode a = cluster.nodes().get(0);
  private final SimNode b = cluster.nodes().get(1);
  private final SimNode c = cluster.nodes().get(2);
  private final List<Sent> sends = new ArrayList<>();
  private SimProducer producer;

  enum Proof {
    ORDERLY_STOP,
    SAME_BOOT
  }

  @BeforeEach
  void cutCOff() {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    producer = cluster.producer(TOPIC);
    cutOff(c);
    world.runFor(20 * SECOND);
    save();
  }

  @Test
  void thePartnersMayRestartInTurn() {
    for (SimNode node : List.of(a, b, a)) {
      restart(node);
      save();
      world.runFor(SECOND);
    }

    cluster.admin().createTopic("later", 1, TopicSettings.DEFAULT);
    assertThatNothingIsLost();
  }

  @Test
  void aReplicaMayCrashAtAnyStepOfResuming() {
    for (long life = 0;
        life < 260 * MILLISECOND;
        life += life < 200 * MILLISECOND ? 20 * MILLISECOND : MILLISECOND) {
      restart(a);
      world.runFor(life);
    }

    save();
    assertThatNothingIsLost();
  }

  @Test
  void noMemoOutlastsTheOutage() {
    assertThat(diskOf(a).memos().backUp()).isNotEmpty();

    assertThatNothingIsLost();
    world.runFor(10 * SECOND);

    assertThat(cluster.nodes()).allMatch(it -> diskOf(it).memos().backUp().isEmpty());
  }

  @Test
  void aDiskThatLacksWhatTheMemoNamesWaits() {
    SimDisk.Backup old = diskOf(a).backUp();
    save();
    cluster.admin().createTopic("later", 1, TopicSettings.DEFAULT);
    a.machine().kill();
    diskOf(a).restore(old);
    a.start();

    assertThatItWaits(a);
    assertThatNothingIsLost();
  }

  @ParameterizedTest(name = "beside its partner: {0}")
  @ValueSource(booleans = {true, false})
  void aSnapshotOfTheStoppedMachineIsRefusedWithItsMemory(boolean besideB) {
    a.machine().kill();
    SimDisk.Backup disk = diskOf(a).backUp();
    Map<String, byte[]> memory = diskOf(a).memos().backUp();
    a.start();
    save();
    cutOff(besideB ? b : c);
    save();

    a.machine().losePower();
    diskOf(a).restore(disk);
    diskOf(a).memos().restore(memory);
    cutOff(besideB ? c : b);
    a.start();

    assertThatItWaits(a);
    assertThatNothingIsLost();
  }

  @Test
  void aVouchForAMovedVolumeSpendsTheMemoThatItLeftBehind() {
    SimNode moved = moveA(c);
    cluster.admin().vouch(moved);
    save();

    moveBack(moved);

    assertThatItWaits(a);
    assertThatNothingIsLost();
  }

  @Test
  void suchAVouchWaitsForThePartner() {
    SimNode moved = moveA(b);
    cluster.admin().vouch(moved);
    send();

    assertThatItWaits(moved);
    assertThat(moved.broker().report().replicas())
        .allMatch(it -> it.awaitedEnd().orElseThrow() == b.id());

    cutOff(c);
    moveBack(moved);
    save();
    assertThatNothingIsLost();
  }

  /** It was true when it was given, but the first machine may have resumed since. */
  @Test
  void aVouchThatWaitedLapsesWhenThePartnerEnds() {
    SimNode moved = moveA(b);
    cluster.admin().vouch(moved);
    world.runFor(SECOND);
    restart(b);
    cutOff(c);

    assertThatItWaits(moved);
    moveBack(moved);
    assertThatNothingIsLost();
  }

  @Test
  void aVouchForAnEmptyDiskProvesNoEnd() {
    a.machine().kill();
    SimNode heir = cluster.replace(b);
    heir.machine().kill();
    LogSettings usual = LogSettings.DEFAULT;
    heir.start(
        new LogSettings(
            usual.segmentBytes(),
            usual.tailEntries(),
            usual.cacheBytes(),
            usual.copyBytesPerSecond(),
            usual.scrubBytesPerSecond(),
            true));
    cutOff(b, c);
    a.start();
    world.runFor(10 * SECOND);

    assertThat(a.broker().report().replicas()).allMatch(it -> it.awaitedEnd().isPresent());
  }

  @Test
  void aVouchNeedsNoPartnerThatIsSaidToHaveStopped() {
    a.machine().losePower();
    b.destroy();
    world.network().heal();
    a.start();
    world.runFor(SECOND);

    cluster.admin().vouch(a, List.of(b));

    save();
    assertThat(cluster.readAll()).containsAll(sends);
  }

  @Test
  void aPartnerWhoseDiskIsEmptyClearsNobody() {
    a.machine().kill();
    b.machine().kill();
    diskOf(b).wipe();
    List.of(a, b).forEach(SimNode::start);

    assertThatItWaits(a);
    assertThatNothingIsLost();
  }

  /** The first kind of pledge lost messages so. The machine keeps its memory throughout. */
  @Test
  void aPartnerThatWasReplacedAndRunsOnClearsNoOldCopy() {
    SimDisk.Backup old = diskOf(a).backUp();
    SimNode heir = cluster.replace(b);
    cutOff(b);
    cluster.awaitWhole();
    save();

    a.machine().kill();
    diskOf(a).restore(old);
    cutOff(c, heir);
    a.start();

    assertThatItWaits(a);
    b.machine().kill();
    world.network().heal();
    world.runFor(10 * SECOND);
    cluster.admin().vouch(heir); // The old B has fenced it, and the old copy still names that one.
    assertThatNothingIsLost();
  }

  /** Were A or B's heir to join meanwhile, A's snapshot and the old B would be a second quorum. */
  @Test
  void aSnapshotWithItsMemoryLosesNothingBesideAReplacedPartnerThatRunsOn() {
    a.machine().kill();
    SimDisk.Backup disk = diskOf(a).backUp();
    Map<String, byte[]> memory = diskOf(a).memos().backUp();
    SimNode heir = cluster.replace(b);
    cutOff(b);
    a.start();
    send();
    assertThatItWaits(a);
    assertThat(sends.getLast().isSaved()).isFalse();

    a.machine().losePower();
    diskOf(a).restore(disk);
    diskOf(a).memos().restore(memory);
    heir.destroy();
    cluster.reinstate(b);
    cutOff(c);
    a.start();

    save();
    assertThatNothingIsLost();
  }

  @ParameterizedTest
  @EnumSource
  void allThreeReturnWithNoOperatorIfThePartnersEndIsProved(Proof proof) {
    if (proof == Proof.ORDERLY_STOP) {
      List.of(a, b).forEach(SimNode::stop);
      world.runFor(5 * SECOND);
      List.of(a, b).forEach(it -> it.machine().losePower());
    } else {
      List.of(a, b).forEach(it -> it.machine().kill());
      diskOf(b).wipe();
    }
    List.of(a, b).forEach(SimNode::start);

    assertThatNothingIsLost();
  }

  @Test
  @KnownBug("partner-ends-unseen")
  void allThreeReturnWithNoOperatorAfterThePartnersLosePower() {
    List.of(a, b).forEach(it -> it.machine().losePower());
    List.of(a, b).forEach(SimNode::start);

    assertThatNothingIsLost();
  }

  @Test
  void afterBothLosePowerAVouchForEachIsEnough() {
    List.of(a, b).forEach(it -> it.machine().losePower());
    List.of(a, b).forEach(SimNode::start);
    world.runFor(SECOND);

    List.of(a, b).forEach(it -> cluster.admin().vouch(it, List.of(a, b)));

    save();
    assertThatNothingIsLost();
  }

  /** Its first machine keeps a copy of the volume, and its memos. */
  private SimNode moveA(SimNode absent) {
    a.machine().kill();
    SimNode moved = cluster.replace(a);
    moved.machine().kill();
    diskOf(moved).restore(diskOf(a).backUp());
    cutOff(absent);
    moved.start();
    world.runFor(3 * SECOND);
    return moved;
  }

  private void moveBack(SimNode moved) {
    moved.machine().kill();
    cluster.reinstate(a);
    a.start();
  }

  private static void restart(SimNode node) {
    node.machine().kill();
    node.start();
  }

  private static SimDisk diskOf(SimNode node) {
    return node.machine().disk();
  }

  private void cutOff(SimNode... nodes) {
    world.network().heal();
    List.of(nodes).forEach(it -> world.network().isolate(it.machine()));
  }

  private List<Sent> send() {
    String order = "o" + sends.size();
    List<Sent> some = IntStream.range(0, 30).mapToObj(i -> producer.send("m" + i, order)).toList();
    sends.addAll(some);
    return some;
  }

  private void save() {
    List<Sent> some = send();
    cluster.await("they are saved", () -> some.stream().allMatch(Sent::isSaved));
  }

  private void assertThatItWaits(SimNode node) {
    world.runFor(10 * SECOND);
    assertThat(node.broker().report().replicas())
        .isNotEmpty()
        .allMatch(it -> it.role() == Role.WAITING);
  }

  private void assertThatNothingIsLost() {
    world.network().heal();
    cluster.awaitWhole();
    List<Sent> saved = sends.stream().filter(Sent::isSaved).toList();
    assertThat(cluster.readAll()).containsAll(saved);
  }
}
