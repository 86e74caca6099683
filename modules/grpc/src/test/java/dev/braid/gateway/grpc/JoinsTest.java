package dev.braid.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.braid.gateway.grpc.v1.ConsumeRequest;
import org.junit.jupiter.api.Test;

class JoinsTest {
  /** What it committed would never reach the copy. */
  @Test
  void aWorkerMayNotJoinThePartitionCopiers() {
    var join = ConsumeRequest.Join.newBuilder().setTopic("payments");

    assertThat(Joins.specOf(join.setGroup("my.partitions").build(), 1).group())
        .isEqualTo("my.partitions");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Joins.specOf(join.setGroup(".partitions").build(), 1))
        .withMessageContaining("partitioned copy");
  }
}
