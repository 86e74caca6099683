package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controller calls a replacement off, not knowing how far the log's leader has got. */
class ReplacementTest {
  private static final ReplicaId A = new ReplicaId(1, 1);
  private static final ReplicaId B = new ReplicaId(2, 1);
  private static final ReplicaId OUTGOING = new ReplicaId(3, 1);
  private static final ReplicaId NEWCOMER = new ReplicaId(4, 3);

  private final ClusterMetadata metadata = new ClusterMetadata();

  ReplacementTest() {
    metadata.apply(new Change.LogPlaced(1, List.of(A, B, OUTGOING)));
    metadata.apply(new Change.LogLed(1, 1, 1, 0, List.of(A, B, OUTGOING)));
    metadata.apply(new Change.LogPlaced(1, List.of(A, B, NEWCOMER)));
    metadata.apply(new Change.LogPlaced(1, List.of(A, B, OUTGOING)));
  }

  @Test
  void aNewcomerThatVotesAlreadyIsKeptWhenItsNodeIsChosenAgain() {
    metadata.apply(new Change.LogPlaced(1, List.of(A, B, new ReplicaId(NEWCOMER.node(), 5))));

    metadata.apply(new Change.LogLed(1, 1, 1, 30, List.of(A, B, NEWCOMER)));

    assertThat(log().replicas()).containsExactly(A, B, NEWCOMER);
  }

  @Test
  void aVoterThatWasAlreadyRemovedReturnsAsANewReplica() {
    metadata.apply(new Change.LogLed(1, 1, 1, 30, List.of(A, B, NEWCOMER)));

    assertThat(log().wanted()).containsExactly(A, B, new ReplicaId(3, metadata.version()));
  }

  @Test
  void anAccountThatIsOvertakenDoesNotUnseatTheNewcomer() {
    metadata.apply(new Change.LogPlaced(1, List.of(A, B, NEWCOMER)));
    metadata.apply(new Change.LogLed(1, 1, 1, 30, List.of(A, B, NEWCOMER)));
    metadata.restore(metadata.image(), List.of(), metadata.arbitrations().all(), List.of());

    metadata.apply(new Change.LogLed(1, 1, 1, 20, List.of(A, B, OUTGOING)));

    assertThat(log().wanted()).containsExactly(A, B, NEWCOMER);
    assertThat(log().isSettled()).isTrue();
  }

  private LogInfo log() {
    return metadata.log(1).orElseThrow();
  }
}
