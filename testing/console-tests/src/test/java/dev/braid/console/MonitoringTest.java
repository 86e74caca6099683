package dev.braid.console;

import static dev.braid.console.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.client.Braid;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard and the alerts, in a real Prometheus that scrapes a secure cluster. */
@Needs("prometheus")
class MonitoringTest {
  private static final Launch SMALL_LANES =
      Launch.DEFAULT.withSettings(Map.of("lane-messages-per-second", "4000"));

  @Test
  void everyPanelHasDataAndAlertsFollowTheFaults(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.found(folder, 3, SMALL_LANES, true)) {
      Authority authority = cluster.authority().orElseThrow();
      authority.addRule("allow prometheus observe *");
      List<URI> nodes =
          cluster.nodes().stream()
              .map(node -> URI.create(cluster.consoleUrl(node.id()).orElseThrow()))
              .toList();
      try (Prometheus prometheus =
          new Prometheus(folder.resolve("prometheus"), nodes, authority.token("prometheus"))) {
        watchASale(cluster, authority.client(Authority.ADMIN), prometheus);
        assertThat(prometheus.ask("rules").findValuesAsText("health")).containsOnly("ok");
        awaitCalm(prometheus);

        cluster.node(3).kill();
        until(
            () ->
                assertThat(prometheus.alerts())
                    .contains("BraidNodeDown", "BraidLogUnderReplicated")
                    .doesNotContain("BraidLogWithoutLeader"));
        awaitPanels(prometheus, 2, 1);
        cluster.node(2).kill();
        cluster.node(2).start();
        until(
            () ->
                assertThat(prometheus.alerts())
                    .contains("BraidReplicaWaiting", "BraidNodeNotReady"));
        cluster.node(1).kill();
        until(() -> assertThat(prometheus.alerts()).contains("BraidLogWithoutLeader"));
        awaitPanels(prometheus, 1, 2);
      }
    }
  }

  /** The first three: nodes up, nodes down, and logs short of replicas, which all are. */
  private static void awaitPanels(Prometheus prometheus, double up, double down)
      throws IOException {
    List<String> queries = dashboardQueries();
    until(
        () -> {
          assertThat(prometheus.values(queries.get(0))).containsExactly(up);
          assertThat(prometheus.values(queries.get(1))).containsExactly(down);
          assertThat(prometheus.values(queries.get(2)))
              .isNotEmpty()
              .isEqualTo(prometheus.values("max(braid_cluster_logs)"));
        });
  }

  private static void watchASale(LocalCluster cluster, Path credentials, Prometheus prometheus)
      throws Exception {
    try (Braid braid = Braid.builder().seeds(cluster.seeds()).credentials(credentials).build()) {
      braid.admin().createTopic("pay", 2, TopicSettings.DEFAULT);
      braid.admin().ensureGroup("pay", "absent", GroupSettings.DEFAULT);
      try (Shop shop = new Shop(braid, "pay", 10)) {
        shop.sale(true);
        for (String query : dashboardQueries()) {
          until(() -> assertThat(prometheus.values(query)).as(query).anyMatch(Double::isFinite));
        }
        until(() -> assertThat(prometheus.alerts()).contains("BraidGroupHeldByParent"));
      }
    }
  }

  /** A cold node may miss its first scrape. No alert may have fired for that. */
  private static void awaitCalm(Prometheus prometheus) {
    until(() -> assertThat(prometheus.values("up")).containsExactly(1.0, 1.0, 1.0));
    until(
        () ->
            assertThat(prometheus.alerts())
                .doesNotContain("BraidNodeDown", "BraidLogWithoutLeader"));
    String fired = "ALERTS{alertstate='firing', alertname=~'BraidNodeDown|BraidLogWithoutLeader'}";
    assertThat(prometheus.values("max_over_time(" + fired + "[1h])")).isEmpty();
  }

  /** With the dashboard's variables filled in as Grafana would. */
  private static List<String> dashboardQueries() throws IOException {
    JsonNode dashboard =
        new ObjectMapper().readTree(Prometheus.FILES.resolve("grafana.json").toFile());
    List<String> queries = dashboard.findValuesAsText("expr");
    assertThat(queries).hasSizeGreaterThanOrEqualTo(dashboard.get("panels").size());
    return queries.stream()
        .map(it -> it.replace("$job", "braid").replace("$topic", ".*"))
        .map(it -> it.replace("$__rate_interval", "1m"))
        .toList();
  }
}
