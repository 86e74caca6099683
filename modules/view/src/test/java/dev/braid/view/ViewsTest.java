package dev.braid.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfCursor;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.NodeVersion;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lane 10001 splits into 20001 and 30001, which merge into 40001. */
class ViewsTest {
  private static final TopicInfo TOPIC = new TopicInfo(1, "pay", 1, TopicSettings.DEFAULT, 0);
  private static final GroupInfo GROUP = new GroupInfo(7, 1, "ledger", GroupSettings.DEFAULT);
  private static final NodeVersion VERSION = new NodeVersion("0.2.0 (0badcafe)", 4, 5);
  private static final LaneInfo ROOT = lane(10_001, Range.ALL, 0);
  private static final LaneInfo LEFT = lane(20_001, Range.ALL.part(0, 2), 1, 10_001L);
  private static final LaneInfo RIGHT = lane(30_001, Range.ALL.part(1, 2), 1, 10_001L);
  private static final LaneInfo MERGED = lane(40_001, Range.ALL, 2, 20_001L, 30_001L);

  @Test
  void theTreeShowsEachLaneOnceAndWhyItWasSealed() {
    Snapshot now = new Snapshot(view(1), List.of(report(1, Role.LEADER, 1, 1)));
    assertThat(LaneTree.of(now, TOPIC).text().lines().skip(1))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("10001").contains("split 2 ways").endsWith("hot"),
            line -> assertThat(line).startsWith("|- 20001").contains("merged into 40001"),
            line -> assertThat(line).startsWith("`- 30001").contains("50.00% of keys"),
            line -> assertThat(line).startsWith("=> 40001").endsWith("open"));
  }

  @Test
  void theTreeShowsLanesWhoseSealARollbackHasLost() {
    LaneTree whole =
        LaneTree.of(new Snapshot(view(1), List.of(report(1, Role.LEADER, 1, 1))), TOPIC);
    var merges = whole.seals().stream().filter(it -> it.parents().size() > 1).toList();
    assertThat(new LaneTree(whole.lanes(), merges).text().lines().skip(1)).hasSize(4);
  }

  @Test
  void lagComesFromTheNewestLeaderAndNamesTheParentThatIsAwaited() {
    Snapshot now =
        new Snapshot(
            view(3),
            List.of(
                report(2, Role.LEADER, 2), report(1, Role.LEADER, 1), report(3, Role.FOLLOWER, 2)));
    GroupLag lag = GroupLag.of(now, TOPIC, GROUP);
    assertThat(lag.group().lagMessages()).isEqualTo(2 * 200);
    assertThat(lag.group().lagSeconds()).isEqualTo(2.5);
    assertThat(lag.lanes()).extracting(GroupLag.InLane::lane).containsExactly(30_001L, 40_001L);
    assertThat(lag.lanes().getLast().waitingFor()).containsExactly(30_001L);
  }

  @Test
  void aLeaderThatNoMajorityFollowsIsNotBelieved() {
    Snapshot now =
        new Snapshot(view(3), List.of(report(1, Role.LEADER, 1), report(3, Role.FOLLOWER, 2)));

    assertThat(TopicRow.of(now, TOPIC).partial()).isTrue();
    assertThat(GroupLag.of(now, TOPIC, GROUP).text()).contains("0 or more");
  }

  @Test
  void childrenThatTheDirectoryLacksAreCountedAndMayNotBeAll() {
    ClusterView all = view(1);
    var early =
        new ClusterView(
            1, 1, all.nodes(), all.logs(), all.topics(), all.groups(), List.of(ROOT), List.of());
    TopicRow row = TopicRow.of(new Snapshot(early, List.of(report(1, Role.LEADER, 1))), TOPIC);

    assertThat(row.messages()).isEqualTo(4 * 500);
    assertThat(row.partial()).isTrue();
  }

  @Test
  void lagThatIsNotKnownIsNotShownAsNone() {
    assertThat(GroupLag.of(new Snapshot(view(3), List.of()), TOPIC, GROUP).text())
        .contains("0 or more");
  }

  @Test
  void aSingleNodeIsHealthyButUnreplicated() {
    Health health = Health.of(new Snapshot(view(1), List.of(report(1, Role.LEADER, 1, 1))));
    assertThat(health.status()).isEqualTo(Health.Status.HEALTHY);
    assertThat(health.text()).contains("unreplicated");
  }

  @Test
  void twoCopiesInOneZoneAreAProblemWhileAThirdZoneIsListed() {
    Health lost = healthIn("a", "b", "a", "c");
    assertThat(lost.status()).isEqualTo(Health.Status.DEGRADED);
    assertThat(lost.text())
        .contains("logs [1] have most of their voters in zone a", "zone c is lost", "nodes [4]");

    Health two = healthIn("a", "b", "a");
    assertThat(two.status()).isEqualTo(Health.Status.HEALTHY);
    assertThat(two.notes()).anyMatch(it -> it.contains("only two zones"));
    assertThat(healthIn("a", "b", "c").verdict()).doesNotContain("zone");
    assertThat(healthIn("a", "a", "a").verdict()).doesNotContain("zone");
  }

  /** The first three nodes have the log. No other answers. */
  private static Health healthIn(String... zones) {
    List<NodeStatus> nodes =
        IntStream.rangeClosed(1, zones.length)
            .mapToObj(id -> new NodeInfo(id, new Address("n", id), zones[id - 1], "m" + id))
            .map(it -> new NodeStatus(it, it.id() <= 3, false))
            .toList();
    var view =
        new ClusterView(1, 1, nodes, view(3).logs(), List.of(), List.of(), List.of(), List.of());
    return Health.of(new Snapshot(view, withThird(report(3, Role.FOLLOWER, 1)).reports));
  }

  @Test
  void aSilentNodeDegradesAndAWaitingReplicaIsExplained() {
    NodeReport second = report(2, Role.FOLLOWER, 1);
    Health oneDown =
        Health.of(new Snapshot(view(3), List.of(report(1, Role.LEADER, 1, 1, 2), second)));
    assertThat(oneDown.status()).isEqualTo(Health.Status.DEGRADED);
    assertThat(oneDown.text()).contains("node 3 does not answer", "in sync only on nodes [1, 2]");

    Health waiting = Health.of(new Snapshot(view(3), List.of(report(1, Role.WAITING, 1), second)));
    assertThat(waiting.status()).isEqualTo(Health.Status.UNAVAILABLE);
    assertThat(waiting.text()).contains("node 1's replica of log 1 is waiting", "node vouch");
  }

  @Test
  void healthPrintsOneVouchForAllThatWaitAndHaveLostNothing() {
    assertThat(healthOf(waiting(1, "restarted"), waiting(2, "restarted")))
        .contains("braid node vouch 1 2 --reason");
    assertThat(healthOf(waiting(1, "restarted"), waiting(2, "lost data")))
        .contains("braid node vouch 1 --reason");
  }

  @Test
  void butNoneWhileANodeIsIgnoredAsNewer() {
    NodeReport old = waiting(1, "restarted", NodeReport.Notice.ofNewerDisk(1, 2));

    assertThat(healthOf(old, waiting(2, "restarted")))
        .contains("node 1 ignores node 2")
        .doesNotContain("braid node vouch");
  }

  private static String healthOf(NodeReport... reports) {
    return Health.of(new Snapshot(view(3), List.of(reports))).text();
  }

  private static NodeReport waiting(int node, String detail, NodeReport.Notice... notices) {
    OfReplica replica = new OfReplica(1, Role.WAITING, 1, 0, 9, 9, 0, List.of(), detail);
    return new NodeReport(
        node,
        0,
        1,
        1L << 40,
        0,
        0,
        List.of(replica),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(notices),
        report(node, Role.WAITING, 1).version());
  }

  /** Until it has the directory, a node on an empty disk reports no replica at all. */
  @Test
  void aReplicaIsInSyncOnlyOnItsOwnWord() {
    NodeReport leader = report(1, Role.LEADER, 1, 1, 2, 3);
    NodeReport second = report(2, Role.FOLLOWER, 1);
    NodeReport empty =
        new NodeReport(
            3, 0, 0, 1L << 40, 0, 0, List.of(), List.of(), List.of(), List.of(), List.of(),
            List.of(), VERSION);

    for (NodeReport third : List.of(empty, report(3, Role.FOLLOWER, 0))) {
      Health health = Health.of(new Snapshot(view(3), List.of(leader, second, third)));
      assertThat(health.status()).isEqualTo(Health.Status.DEGRADED);
      assertThat(health.logs().getFirst().inSync()).containsExactly(1, 2);
    }
    List<NodeReport> whole = List.of(leader, second, report(3, Role.FOLLOWER, 1));
    assertThat(Health.of(new Snapshot(view(3), whole)).logs().getFirst().inSync()).hasSize(3);
  }

  @Test
  void aNodeThatIsExpectedMustBeRunningThoughItIsNoLongerListed() {
    Health health = Health.of(new Snapshot(view(1), List.of(report(1, Role.LEADER, 1, 1))));
    assertThat(health.expecting(1).status()).isEqualTo(Health.Status.HEALTHY);
    assertThat(health.expecting(2).status()).isEqualTo(Health.Status.DEGRADED);
    assertThat(health.expecting(2).text()).contains("node 2 is not running");
  }

  @Test
  void healthListsVersionsAndSaysWhenTheFormatCanBeRaised() {
    List<NodeReport> one = List.of(report(1, Role.LEADER, 1, 1));
    assertThat(Health.of(new Snapshot(view(1), one)).text())
        .contains("0.2.0 (0badcafe)", "cluster upgrade");
    assertThat(Health.of(new Snapshot(view(3), one)).text()).doesNotContain("cluster upgrade");
  }

  @Test
  void oneNodeOfThreeCanStopButNotTwo() {
    Snapshot now = withThird(report(3, Role.FOLLOWER, 1));
    assertThat(StopCheck.of(now, List.of("1")).canStop()).isTrue();
    assertThat(StopCheck.of(now, List.of("n:2", "2")).text()).endsWith("without node 2.");
    assertThat(StopCheck.of(now, List.of("2", "3")).reasons())
        .containsExactly("log 1 would lose its majority");
    assertThatThrownBy(() -> StopCheck.of(now, List.of("4"))).hasMessage("there is no node 4");
  }

  @Test
  void noNodeCanStopBesideALateSync() {
    Snapshot now =
        withThird(
            report(3, Role.FOLLOWER, 1).noting(List.of(NodeReport.Notice.ofLateSync(3, false))));
    assertThat(StopCheck.of(now, List.of("1")).text()).contains("node 3, whose disk hangs");
    assertThat(StopCheck.of(now, List.of("3")).canStop()).isTrue();
  }

  @Test
  void onlyTheNodeThatIsOutCanStop() {
    for (Snapshot now :
        List.of(
            withThird(),
            withThird(report(3, Role.CATCHING_UP, 1)),
            withThird(report(3, Role.FOLLOWER, 0)))) {
      assertThat(StopCheck.of(now, List.of("3")).canStop()).isTrue();
      assertThat(StopCheck.of(now, List.of("2")).text()).contains("No.", "depend on nodes [3]");
    }
  }

  @Test
  void aNodeCannotStopUntilTheOthersHaveReachedEachOther() {
    NodeReport third = report(3, Role.FOLLOWER, 1);
    Snapshot cut = withThird(third.noting(List.of(NodeReport.Notice.ofCutLink(3, 2))));
    Snapshot unchecked = withThird(third.noting(List.of(NodeReport.Notice.ofUncheckedLink(3, 2))));
    for (Snapshot now : List.of(cut, unchecked)) {
      assertThat(now.hasProvedLinks()).isFalse();
      assertThat(StopCheck.of(now, List.of("1")).text()).contains("No.", "[2, 3], which have not");
      assertThat(StopCheck.of(now, List.of("2")).canStop()).isTrue();
    }
    assertThat(Health.of(cut).problems()).containsExactly("node 3 does not reach node 2");
    assertThat(Health.of(unchecked).text()).doesNotContain("link");
  }

  @Test
  void aNodeThatAnswersAndIsListedAsDownIsAProblem() {
    ClusterView one = view(1);
    NodeStatus down = new NodeStatus(view(2).nodes().getLast().info(), false, false);
    ClusterView two =
        new ClusterView(
            1,
            1,
            List.of(one.nodes().getFirst(), down),
            one.logs(),
            one.topics(),
            one.groups(),
            one.lanes(),
            one.seals());
    Snapshot now =
        new Snapshot(two, List.of(report(1, Role.LEADER, 1, 1), report(2, Role.FOLLOWER, 1)));
    assertThat(Health.of(now).problems()).singleElement().asString().contains("node 2", "as down");
  }

  @Test
  void noNodeCanStopOnTheWordOfNoLeader() {
    assertThat(StopCheck.of(new Snapshot(view(3), List.of()), List.of("1")).reasons())
        .containsExactly("log 1 has no leader");
  }

  private static Snapshot withThird(NodeReport... third) {
    Stream<NodeReport> two =
        Stream.of(report(1, Role.LEADER, 1, 1, 2, 3), report(2, Role.FOLLOWER, 1));
    return new Snapshot(view(3), Stream.concat(two, Stream.of(third)).toList());
  }

  @Test
  void aKeyCannotSteerTheTerminal() {
    assertThat(HotKey.table(List.of(new HotKey("pay", "a\u001b[2J\n", 1, 1)))).contains("a?[2J?");
  }

  private static LaneInfo lane(long id, Range range, int epoch, Long... parents) {
    return new LaneInfo(
        id, 1, range, epoch, List.of(parents), new LaneInfo.Origin(Range.ALL, 1, 0, 0));
  }

  private static ClusterView view(int nodes) {
    List<ReplicaId> replicas =
        IntStream.rangeClosed(1, nodes).mapToObj(id -> new ReplicaId(id, 0)).toList();
    return new ClusterView(
        1,
        1,
        IntStream.rangeClosed(1, nodes)
            .mapToObj(
                id ->
                    new NodeStatus(
                        new NodeInfo(id, new Address("n", id), "z", "m" + id), true, false))
            .toList(),
        List.of(new LogInfo(1, replicas, replicas, 0, 1, 1)),
        List.of(TOPIC),
        List.of(GROUP),
        List.of(ROOT, LEFT, RIGHT, MERGED),
        List.of(
            new Seal(Seal.Kind.SPLIT, List.of(ROOT.id()), List.of(LEFT, RIGHT), "hot", 0),
            new Seal(Seal.Kind.MERGE, MERGED.parents(), List.of(MERGED), "quiet", 0)));
  }

  /** A node's lag is 100 messages for each term, so that a test can tell whose it was shown. */
  private static NodeReport report(int node, Role role, int term, Integer... inSync) {
    List<OfLane> lanes =
        List.of(
            activity(ROOT, 0),
            activity(LEFT, 0),
            activity(RIGHT, 100L * term),
            activity(MERGED, 100L * term, RIGHT.id()));
    OfReplica replica = new OfReplica(1, role, term, node, 9, 9, 0, List.of(inSync), "");
    return new NodeReport(
        node,
        0,
        1,
        1L << 40,
        1L << 28,
        0,
        List.of(replica),
        role == Role.LEADER ? lanes : List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        VERSION);
  }

  private static OfLane activity(LaneInfo lane, long lag, Long... waitingFor) {
    OfCursor cursor =
        new OfCursor(
            GROUP.id(),
            lag,
            lag == 0 ? 0 : 2_500,
            List.of(waitingFor),
            List.of(),
            List.of(),
            List.of());
    return new OfLane(
        lane.id(), 1, !lane.equals(MERGED), 0, 500, 1, 1, 0, List.of(), List.of(cursor));
  }
}
