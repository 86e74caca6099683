package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import org.junit.jupiter.api.Test;

/** A backup of c79de7e has no terms, nor has a folder that ran on from it under that release. */
class OldBackupTest {
  @Test
  void thatFolderIsOfAnotherHistoryThanTheRestoredCluster() {
    ClusterMetadata restored = backup();
    restored.apply(new Change.TermBegun(7));
    ClusterMetadata missed = backup();
    missed.apply(new Change.NodeAdmitted(4, 1));

    assertThat(restored.history().lacks(missed.point())).isTrue();
  }

  private static ClusterMetadata backup() {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new Change.Founded(1, 3, 3));
    return metadata;
  }
}
