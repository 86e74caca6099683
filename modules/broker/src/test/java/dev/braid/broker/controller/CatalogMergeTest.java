package dev.braid.broker.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.StartingLanes;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each history has made a topic. An earlier release skipped no IDs, and two skips may be equal. */
class CatalogMergeTest {
  @Test
  void topicsWithTwoIdsAreBothKept() throws ConflictException {
    assertThat(merge(1, 5_000).topics).containsOnlyKeys(1, 5_000);
  }

  @Test
  void topicsWithOneIdAreRefused() {
    assertThatThrownBy(() -> merge(1, 1))
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("given out again");
  }

  @Test
  void aFenceThatTheControllerHasLostStands() throws ConflictException {
    ClusterMetadata lost = history(7, "pay", 1);
    ClusterMetadata kept = history(7, "pay", 1);
    TopicInfo topic = lost.topic(1).orElseThrow();
    lost.apply(
        new Change.TopicChanged(topic.withName(TopicRole.FENCED.nameOf("pay", 1)), List.of()));
    kept.apply(new Change.TermBegun(8));
    kept.apply(new Change.TopicChanged(topic, List.of()));

    assertThat(new CatalogMerge(new Fork(2, lost, kept), null).topics.get(1).role())
        .isEqualTo(TopicRole.FENCED);
  }

  private static CatalogMerge merge(int lostId, int otherId) throws ConflictException {
    Fork fork = new Fork(2, history(7, "lost", lostId), history(8, "other", otherId));
    return new CatalogMerge(fork, null); // The logs' reports matter only after a delete.
  }

  private static ClusterMetadata history(long nonce, String topic, int id) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new Change.Founded(1, 3, 3));
    metadata.apply(new Change.LogPlaced(1, List.of(new ReplicaId(2, 0))));
    metadata.apply(new Change.TermBegun(nonce));
    metadata.apply(
        new Change.TopicCreated(
            new TopicInfo(id, topic, 1, TopicSettings.DEFAULT, 0),
            StartingLanes.of(metadata.lastLaneNumber(), List.of(1))));
    return metadata;
  }
}
