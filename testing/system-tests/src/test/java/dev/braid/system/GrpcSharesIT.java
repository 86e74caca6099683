package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Launch;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No crowd of workers, and no principal, takes all of a gateway's memory. */
@Tag("slow")
class GrpcSharesIT {
  private static final int GROUPS = 10;
  private static final int MESSAGES = 400;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final GrpcClients clients = new GrpcClients(cluster);

  /** The gateway has at most 25 MiB, and the groups' backlog is 40 MB. */
  @Test
  void workersDrainABacklogWithinTheBudgetAndShutNoProducerOut() {
    GrpcCrowd crowd = new GrpcCrowd(cluster, clients);
    crowd.overfill("-Xmx200m", 50, GROUPS, MESSAGES);

    int all = GROUPS * (MESSAGES + 1);
    for (int done = crowd.handled(); done < all; done = crowd.handled()) {
      assertThat(Wait.untilNot(done, crowd::handled)).as("they move on").isGreaterThan(done);
    }
    assertThat(crowd.handled()).isEqualTo(all);
  }

  @Test
  void onePrincipalCannotTakeAllTheMemoryAndAStrangerIsClosed() throws IOException {
    new GrpcCrowd(cluster, clients).hog(Launch.DEFAULT.withJvmFlags(_ -> List.of("-Xmx200m")));
  }
}
