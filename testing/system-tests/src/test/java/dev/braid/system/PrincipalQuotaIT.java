package dev.braid.system;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import dev.braid.client.Braid;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A quota as an operator sets and sees it, and the audit lines. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class PrincipalQuotaIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aWriteWaitsUntilItsQuotaIsRaisedAndTheLogSaysWhoDidWhat() throws Exception {
    Authority authority = cluster.startSecure(1, Map.of());
    String none = "quota team stored-bytes 0 lanes 2";
    List.of("allow team administer team-*", "allow team produce team-*", none)
        .forEach(authority::addRule);
    Wait.until(
        () ->
            assertThat(metrics(authority))
                .contains("braid_quota_limit{principal=\"team\",resource=\"lanes\"} 2.0"));

    try (Braid team = cluster.connect(authority.client("team"))) {
      team.admin().createTopic("team-a", 2, TopicSettings.DEFAULT);
      team.admin().ensureGroup("team-a", "ledger", GroupSettings.DEFAULT);
      cluster.admin.ensureGroup("team-a", "ledger", GroupSettings.DEFAULT);
      var patient = ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT);
      var sent = team.producer("team-a", patient).send(Message.of("key", "", new byte[1]));
      Wait.until(() -> assertThat(log()).contains("AUDIT: team is at its quota of stored-bytes"));
      assertThat(sent).isNotDone();

      Path next = authority.rules().resolveSibling("next");
      Files.writeString(next, Files.readString(authority.rules()).replace("bytes 0", "bytes 1GiB"));
      Files.move(next, authority.rules(), ATOMIC_MOVE);
      sent.join();
      assertThatThrownBy(() -> team.admin().deleteTopic("payments"))
          .hasMessageContaining("may not");
    }
    cluster.processes.stop();
    cluster.processes.start();
    assertThat(cluster.admin.cluster().topics()).map(TopicInfo::owner).containsExactly("team");
    Wait.until(
        () ->
            assertThat(metrics(authority))
                .contains("braid_quota_used{principal=\"team\",resource=\"lanes\"} 2.0"));
    cluster.admin.deleteTopic("team-a");

    Wait.until(
        () -> assertThat(log()).containsPattern("AUDIT: admin at \\S+ did DeleteTopic.*team-a"));
    assertThat(log())
        .containsPattern("AUDIT: team at \\S+ did CreateTopic.*team-a")
        .containsPattern("AUDIT: team at \\S+ did EnsureGroup.*ledger")
        .containsPattern("AUDIT: refused \\S+ team may not administer topic payments")
        .doesNotContainPattern("admin at \\S+ did (EnsureGroup|DescribeCluster)");
  }

  private String log() {
    return contentOf(cluster.processes.node(1).log().toFile());
  }

  private String metrics(Authority authority) {
    URI page = URI.create(cluster.processes.consoleUrl(1).orElseThrow() + "/metrics");
    var tls = Tricks.context(authority.client(Authority.ADMIN));
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
      var request = HttpRequest.newBuilder(page).timeout(Duration.ofSeconds(20)).build();
      return http.send(request, BodyHandlers.ofString()).body();
    } catch (IOException | InterruptedException notYet) {
      throw new AssertionError(notYet);
    }
  }
}
