package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryTest {
  /** The node asked at version 2, and has moved on before the answer comes. */
  @Test
  void aLateUpdateIsComparedAsFarAsBothGo() {
    ClusterMetadata own = withTerms(7, 8);

    assertThat(updateFrom(withTerms(7, 9, 10)).forksFrom(own)).isTrue();
    assertThat(updateFrom(withTerms(7, 8, 10)).forksFrom(own)).isFalse();
    assertThat(updateFrom(withTerms(7, 8)).forksFrom(withTerms(7, 8, 10))).isFalse();
    assertThat(updateFrom(withTerms(7, 9)).forksFrom(withTerms(7))).isFalse();
  }

  private static PeerMessage.Update updateFrom(ClusterMetadata source) {
    return PeerMessage.Update.from(source, 2, 1);
  }

  /** Each has two versions. */
  private static ClusterMetadata withTerms(long... nonces) {
    ClusterMetadata metadata = new ClusterMetadata();
    for (long nonce : nonces) {
      metadata.apply(new Change.TermBegun(nonce));
      metadata.apply(new Change.NodeRemoved(99));
    }
    return metadata;
  }
}
