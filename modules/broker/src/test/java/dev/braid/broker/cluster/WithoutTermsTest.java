package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Directories that c79de7e saved have no terms. The backup's has admitted node 2, and not 4. */
class WithoutTermsTest {
  private static final Change ADDED = new Change.NodeAdmitted(4, 1);
  private static final Change OTHER = new Change.NodeRemoved(99);
  private static final Change TERM = new Change.TermBegun(7);

  @Test
  void aNodeThatWasAddedSinceIsAStrangerWhicheverHasBeenUpgraded() {
    assertThat(fence(backup()).isStranger(node(4, backup(TERM, ADDED)))).isTrue();
    assertThat(fence(backup(TERM, OTHER)).isStranger(node(4, backup(ADDED)))).isTrue();
    assertThat(fence(backup()).isStranger(node(4, backup(ADDED)))).isTrue();
  }

  @Test
  void aDirectoryThatRanOnWithoutTermsDoesNotFollowOnFromARestoredOne() {
    ClusterMetadata missed = backup(ADDED, OTHER);

    assertThat(update(missed, PeerMessage.Update.WHOLE).forksFrom(backup(TERM))).isTrue();
    assertThat(update(missed, 4).forksFrom(backup(TERM))).isTrue();
  }

  @Test
  void inAnUpgradeANodeThatIsBehindCatchesUpFromAnyThatItKnows() {
    ClusterMetadata behind = backup();
    for (ClusterMetadata ahead : List.of(backup(ADDED), backup(ADDED, TERM))) {
      for (long since : List.of(PeerMessage.Update.WHOLE, behind.version())) {
        assertThat(fence(behind).accepts(node(2, ahead), update(ahead, since))).isTrue();
        assertThat(update(ahead, since).forksFrom(behind)).isFalse();
      }
      assertThat(ahead.lacks(behind.point())).isFalse();
      assertThat(fence(ahead).isStranger(node(4, ahead))).isFalse();
    }
  }

  @Test
  void anEmptyDirectoryFollowsAnyHistory() {
    ClusterMetadata empty = new ClusterMetadata();
    Fence fence = fence(empty);
    fence.onSeedIn(1);

    assertThat(fence.isStranger(node(2, backup()))).isFalse();
    assertThat(fence.isStranger(node(2, backup(TERM)))).isFalse();
    assertThat(backup(TERM).lacks(empty.point())).isFalse();
  }

  @Test
  void aTermThatIsNotKnownIsNotTakenForNone() {
    ClusterMetadata old = backup(TERM);
    ClusterMetadata cut = backup(TERM);
    for (int i = 0; i < 1_024; i++) {
      cut.apply(new Change.TermBegun(100 + i));
    }

    assertThat(cut.lacks(old.point())).isFalse();
    assertThat(update(old, PeerMessage.Update.WHOLE).forksFrom(cut)).isFalse();
    assertThat(update(cut, PeerMessage.Update.WHOLE).forksFrom(old)).isFalse();
    assertThat(update(backup(TERM, OTHER, OTHER), 5).forksFrom(old)).isFalse();
  }

  private static Fence fence(ClusterMetadata metadata) {
    return new Fence(metadata, List.of());
  }

  private static PeerMessage.Introduce node(int id, ClusterMetadata metadata) {
    NodeInfo info = new NodeInfo(id, new Address("node" + id, 1), "", "m" + id);
    return new PeerMessage.Introduce(info, 1, 1, 0, 0, metadata.point(), 0);
  }

  private static PeerMessage.Update update(ClusterMetadata source, long since) {
    return PeerMessage.Update.from(source, since, 1);
  }

  private static ClusterMetadata backup(Change... since) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new Change.Founded(1, 3, 3));
    metadata.apply(new Change.NodeAdmitted(2, 1));
    metadata.apply(new Change.LogPlaced(1, List.of(new ReplicaId(2, 0))));
    List.of(since).forEach(metadata::apply);
    return metadata;
  }
}
