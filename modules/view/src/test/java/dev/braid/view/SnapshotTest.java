package dev.braid.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.NodeVersion;
import dev.braid.protocol.model.ReplicaId;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commands wait out a change of leader, and not an outage. */
class SnapshotTest {
  private static final Duration FOR_EVER = Duration.ofDays(1);

  private static final Snapshot LED = of(Ids.CONTROLLER_LOG, Role.LEADER, Role.FOLLOWER);

  /** Of one log with three voters, of which the first few answer in these roles. */
  private static Snapshot of(int log, Role... roles) {
    List<ReplicaId> voters = IntStream.of(1, 2, 3).mapToObj(it -> new ReplicaId(it, 0)).toList();
    var info = new LogInfo(log, voters, voters, 0, 1, 1);
    var view =
        new ClusterView(1, 1, List.of(), List.of(info), List.of(), List.of(), List.of(), List.of());
    List<NodeReport> reports =
        IntStream.range(0, roles.length).mapToObj(i -> report(i + 1, log, roles[i])).toList();
    return new Snapshot(view, reports, log == Ids.CONTROLLER_LOG && roles[0] != Role.LEADER);
  }

  private static NodeReport report(int node, int log, Role role) {
    var replica = new OfReplica(log, role, 1, 0, 9, 9, 0, List.of(), "");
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
        List.of(),
        new NodeVersion("", 6, 6));
  }

  private static Supplier<Snapshot> inTurn(Snapshot... snapshots) {
    return List.of(snapshots).iterator()::next;
  }

  @Test
  void aControllerThatIsBetweenLeadersIsWaitedFor() {
    Snapshot between = of(Ids.CONTROLLER_LOG, Role.FOLLOWER, Role.FOLLOWER);

    assertThat(Snapshot.awaitWhole(inTurn(between, between, LED), _ -> true, FOR_EVER))
        .isSameAs(LED);
    assertThat(Snapshot.awaitWhole(inTurn(between, LED), _ -> true, Duration.ZERO))
        .isSameAs(between);
  }

  @Test
  void oneThatCannotElectALeaderIsNot() {
    Snapshot alone = of(Ids.CONTROLLER_LOG, Role.FOLLOWER);
    Snapshot waiting = of(Ids.CONTROLLER_LOG, Role.FOLLOWER, Role.WAITING);

    assertThat(Snapshot.awaitWhole(inTurn(alone, LED), _ -> true, FOR_EVER)).isSameAs(alone);
    assertThat(Snapshot.awaitWhole(inTurn(waiting, LED), _ -> true, FOR_EVER)).isSameAs(waiting);
  }

  @Test
  void aVerdictWaitsForAnyLogsElection() {
    Snapshot between = of(1, Role.FOLLOWER, Role.FOLLOWER);

    assertThat(Snapshot.awaitSettled(inTurn(between, LED))).isSameAs(LED);
  }
}
