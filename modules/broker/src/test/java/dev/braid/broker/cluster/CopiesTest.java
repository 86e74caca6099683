package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CopiesTest {
  @Test
  void aCopyOfTheMetadataChangesOnlyOnItsOwnLoopAndEndsAlike() {
    long restoredId = RestoredIds.draw(7, new Random(1));
    ClusterMetadata original = new ClusterMetadata();
    ClusterMetadata copy = new ClusterMetadata();
    List<Runnable> itsLoop = new ArrayList<>();
    original.takeRestoredIdFrom(() -> restoredId);
    original.copies().add(copy, itsLoop::add);

    original.apply(new Change.Founded(7, 3, 3));
    original.apply(new Change.TermBegun(11));
    assertThat(copy.version()).isZero();
    itsLoop.forEach(Runnable::run);

    assertThat(copy.image()).isEqualTo(original.image());
    assertThat(copy.point()).isEqualTo(original.point());
    assertThat(copy.clusterId()).isEqualTo(restoredId);
  }
}
