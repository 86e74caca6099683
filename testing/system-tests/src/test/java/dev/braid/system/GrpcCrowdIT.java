package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Launch;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Thousands of streams at one gateway. Each worker has its own connection. */
@Tag("slow")
class GrpcCrowdIT {
  private static final int WORKERS = 1_000;
  private static final int GROUPS = 25;

  /** With every group's copy, the backlog is 750 MB, which is more than the heap. */
  private static final int MESSAGES = 3_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final GrpcClients clients = new GrpcClients(cluster);

  @Test
  void aThousandWorkersDrainABacklogWithinTheBudgetAndShutNoProducerOut() {
    GrpcCrowd crowd = new GrpcCrowd(cluster, clients);
    crowd.overfill("-Xmx600m", WORKERS, GROUPS, MESSAGES);

    Wait.until(() -> assertThat(crowd.handled()).isEqualTo(GROUPS * (MESSAGES + 1)));
  }

  @Test
  void onePrincipalCannotTakeAllTheMemoryAndAStrangerIsClosed() throws IOException {
    new GrpcCrowd(cluster, clients).hog(Launch.DEFAULT);
  }
}
