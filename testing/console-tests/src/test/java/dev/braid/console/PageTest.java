package dev.braid.console;

import static dev.braid.console.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The page in a real browser, on a real cluster. Pictures are left in {@code target/screenshots};
 * {@code -Dlinger=6} stretches each scene to that many seconds, for the README's.
 */
@Needs(Browser.DRIVER)
class PageTest {
  private static final String TOPIC = "payments";
  private static final String ORDER = "order-48213";
  private static final Duration LINGER = Duration.ofSeconds(Integer.getInteger("linger", 0));
  private static final Map<String, String> SMALL_LANES =
      Map.of("lane-messages-per-second", "4000", "merge-quiet-millis", "4000");

  private final List<String> events = new ArrayList<>();
  private LocalCluster cluster;
  private Braid braid;
  private volatile boolean auditIsStuck;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = LocalCluster.found(folder, 3, Launch.DEFAULT.withSettings(SMALL_LANES));
    braid = Braid.builder().seeds(cluster.seeds()).build();
  }

  @AfterEach
  void stop() {
    auditIsStuck = false;
    try {
      braid.close();
    } finally {
      cluster.close();
    }
  }

  @Test
  void aSaleIsSeenToSplitHoldUpAGroupAndMerge() throws Exception {
    braid.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT);
    startGroups();
    try (Browser page = new Browser(cluster.consoleUrl(2).orElseThrow());
        Shop shop = new Shop(braid, TOPIC, 200)) {
      until(() -> assertThat(page.texts("#braid .strand")).hasSize(6));
      record(shop, "created");

      shop.sale(true);
      until(
          () ->
              assertThat(page.text(".callout.SPLIT"))
                  .contains("split", "messages a second", Shop.SELLER));
      until(() -> assertThat(page.text("#keys tbody tr:first-child")).contains(Shop.SELLER));
      record(shop, "authorised");
      record(shop, "captured");

      shop.sale(false);
      until(() -> assertThat(page.text("#figures")).containsPattern("(^|\\D)6open lanes, from 6"));
      assertThat(page.text("#seals")).contains("merged", "quiet");
      record(shop, "settled");

      auditIsStuck = true;
      shop.record("stuck", "the audit will not get past this");
      until(() -> assertThat(page.text("#lags")).contains("auditstuck on"));
      shop.sale(true);
      until(() -> assertThat(page.text("#braid .labels")).contains("waits for"));
      until(() -> assertThat(page.text("#braid .place")).contains("audit is here"));
      assertThat(page.text("#lags")).contains("held for");
      record(shop, "refunded");
      record(shop, "closed");

      assertTraced(page, shop);
      assertOtherPages(page);
      page.assertNoErrors();
    }
  }

  private void assertTraced(Browser page, Shop shop) throws IOException {
    String markup = "<img src=x onerror=alert(1)>";
    shop.record("hostile", markup);
    page.trace(Shop.SELLER, "hostile");
    until(() -> assertThat(page.texts("#trace code")).containsExactly(markup));

    page.trace(Shop.SELLER, ORDER);
    until(() -> assertThat(page.texts("#trace code")).isEqualTo(events));
    assertThat(page.texts("#trace td:nth-child(2)").stream().distinct()).hasSizeGreaterThan(2);
    assertThat(page.text("#trace")).contains("audit", "handled", "waiting");
    until(() -> assertThat(page.texts("#braid .message")).isNotEmpty());
    page.photograph("sale");
  }

  private void assertOtherPages(Browser page) throws IOException {
    page.click("nav [href='#groups']");
    until(() -> assertThat(page.text("[data-page=groups]")).contains("ledger-1", "sealed"));
    assertThat(page.text("[data-page=groups]"))
        .contains("Stuck message", "IOException: the audit's database is down");
    page.photograph("groups");

    page.click("nav [href='#brokers']");
    List<String> badgeAndPage = new ArrayList<>();
    until(
        () -> {
          badgeAndPage.clear();
          badgeAndPage.addAll(page.texts("#health, [data-page=brokers]"));
          assertThat(badgeAndPage.getLast())
              .contains("whole lanes that wait")
              .doesNotContain("has no leader");
        });
    assertThat(badgeAndPage.getFirst()).contains("degraded");
    auditIsStuck = false;
    until(() -> assertThat(page.text("#health")).contains("healthy"));
    cluster.node(3).kill();
    until(() -> assertThat(page.text("[data-page=brokers]")).contains("node 3 does not answer"));
    page.photograph("brokers");
  }

  @Test
  void twoThousandLanesAreBundledAroundTheOnesThatSplit() throws Exception {
    braid.admin().createTopic(TOPIC, 2_000, TopicSettings.DEFAULT);
    try (Browser page = new Browser(cluster.consoleUrl(1).orElseThrow());
        Shop shop = new Shop(braid, TOPIC, 60_000)) {
      until(() -> assertThat(page.text("#scope")).startsWith("2,000 open lanes, 2,000 of them"));
      record(shop, "created");
      shop.sale(true);
      until(() -> assertThat(page.text("#braid .labels")).contains(Shop.SELLER));
      record(shop, "captured");
      assertThat(page.texts("#braid .bundle")).hasSizeBetween(2, 20);
      page.photograph("two-thousand");

      page.clickLargestBundle(); // Any lane that moves cuts a bundle, so the first may be tiny.
      assertThat(page.text("#scope")).matches("\\d{2,3} open lanes.*");
      page.click("#unzoom");
      assertThat(page.text("#scope")).startsWith("2,0");
      page.assertNoErrors();
    }
  }

  /** The page asks about the cluster and then about the topic, and a split may come between. */
  @Test
  void itsCountOfLanesIsAsNewAsItsSeals() throws Exception {
    braid.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT.withSplitting(false));
    ClusterView view = braid.admin().cluster();
    long lane = view.openLanes(view.topic(TOPIC).orElseThrow().id()).getFirst().id();
    try (Browser page = new Browser(cluster.consoleUrl(1).orElseThrow())) {
      until(() -> assertThat(page.text("#figures")).contains("6open lanes"));
      page.freeze("api/cluster");
      braid.admin().splitLane(lane, 2);
      until(() -> assertThat(page.text("#figures")).contains("1 / 0splits"));
      assertThat(page.text("#figures")).contains("7open lanes, from 6");
    }
  }

  private void startGroups() {
    for (int i = 1; i <= 4; i++) {
      braid.worker(TOPIC, "ledger", WorkerOptions.DEFAULT.withName("ledger-" + i), _ -> {});
    }
    braid.worker(
        TOPIC,
        "audit",
        WorkerOptions.DEFAULT.withName("audit-1"),
        delivery -> {
          if (auditIsStuck && delivery.message().key().equals(Shop.SELLER)) {
            throw new IOException("the audit's database is down");
          }
        });
  }

  private void record(Shop shop, String event) {
    LockSupport.parkNanos(LINGER.toNanos());
    events.add("{\"event\":\"" + event + "\",\"amount\":42.50}");
    shop.record(ORDER, events.getLast());
  }
}
