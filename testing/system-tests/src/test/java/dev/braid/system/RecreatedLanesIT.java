package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Creating and deleting one large topic again and again stops no node. It takes only {@code
 * administer} on one name, and needs no malice: a test suite would do it.
 */
@Tag("slow")
class RecreatedLanesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The control: a cluster can hold this topic, and create it again. */
  @Test
  void aLargeTopicMayBeCreatedTenTimes() {
    assertNoNodeStops(20_000, 10);
  }

  @Test
  void aLargeTopicMayBeCreatedAHundredTimes() {
    assertNoNodeStops(20_000, 100);
  }

  private void assertNoNodeStops(int lanes, int rounds) {
    Authority authority = cluster.startSecure(3, Map.of());
    var credentials = authority.client("tenant");
    authority.addRule("allow tenant administer scratch");
    Wait.millis(3_000);
    int done = 0;
    long began = System.nanoTime();
    try (Braid tenant =
        Braid.builder()
            .seeds(cluster.processes.seeds())
            .credentials(credentials)
            .timeout(Duration.ofSeconds(20))
            .build()) {
      for (; done < rounds && Tenants.stopped(cluster).isEmpty(); done++) {
        tenant.admin().createTopic("scratch", lanes, TopicSettings.DEFAULT);
        tenant.admin().deleteTopic("scratch");
      }
    } catch (BraidException noAnswer) {
      System.out.println(noAnswer.getMessage());
    }
    Wait.millis(3_000);
    assertThat(Tenants.stopped(cluster))
        .as("after %d rounds, in %d s", done, (System.nanoTime() - began) / 1_000_000_000)
        .isEmpty();
    assertThat(done).isEqualTo(rounds);
  }
}
