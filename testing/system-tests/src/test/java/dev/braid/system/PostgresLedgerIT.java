package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.examples.LocalPostgres;
import dev.braid.examples.PostgresLedger;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The example ledger, as three processes on a real PostgreSQL, while payments keep coming. */
class PostgresLedgerIT {
  private static final String TOPIC = "payments";

  /** Events that were booked before an earlier one of their order. There is one producer. */
  private static final String OUT_OF_ORDER =
      """
      SELECT '', count(*) FROM (
        SELECT counter < lag(counter) OVER (PARTITION BY merchant, order_id ORDER BY number) AS late
        FROM entries) AS events
      WHERE late
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Process> workers = new ArrayList<>();
  private final Map<String, Long> owed = new HashMap<>();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();
  private LocalPostgres postgres;
  private volatile boolean closing;

  @AfterEach
  void stop() {
    closing = true;
    workers.forEach(worker -> worker.destroyForcibly().onExit().join());
    if (postgres != null) {
      postgres.close();
    }
  }

  @Test
  void everyBalanceIsExactAfterASplitAMergeAndCrashesOfWorkersABrokerAndTheDatabase()
      throws IOException {
    postgres = new LocalPostgres();
    cluster.start(3, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup(TOPIC, "ledger", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters(TOPIC, "ledger", "payments.dead", 3);
    for (int i = 0; i < 3; i++) {
      startWorker();
    }
    CompletableFuture<Void> payments = CompletableFuture.runAsync(this::pay);
    Wait.until(() -> assertThat(ledger().workers()).hasSize(3));

    cluster.admin.splitLane(awaitOpenLanes(1).getFirst(), 4);
    replaceAWorker();
    List<Long> children = awaitOpenLanes(4);
    crashTheLeaderOf(children.getFirst());
    crashTheDatabase();
    cluster.admin.mergeLanes(children);
    replaceAWorker();
    awaitOpenLanes(1);
    replaceAWorker();
    closing = true;
    payments.join();
    sends.forEach(CompletableFuture::join);

    Wait.until(() -> assertThat(booked()).isEqualTo(sends.size()));
    assertThat(query("SELECT merchant, cents FROM balances")).isEqualTo(owed);
    assertThat(query(OUT_OF_ORDER).get("")).isZero();
    assertThat(ledger().parked()).isEmpty();
    assertEveryRedeliveryIsDropped();
  }

  /** Whether a kill repeats a committed batch is luck. A seek repeats them all. */
  private void assertEveryRedeliveryIsDropped() {
    cluster.admin.seekGroup(TOPIC, "ledger", GroupSettings.BEGINNING);
    String offered = "SELECT '', last_value FROM entries_number_seq";
    Wait.until(() -> assertThat(query(offered).get("")).isGreaterThanOrEqualTo(2L * sends.size()));
    assertThat(query("SELECT merchant, cents FROM balances")).isEqualTo(owed);
  }

  /** Half are one merchant's. Each order has about four events, and overlaps with others. */
  private void pay() {
    Random random = new Random(1);
    try (Producer producer = cluster.braid.producer(TOPIC)) {
      for (int event = 0; !closing; event++) {
        int order = event / 4 + random.nextInt(32);
        String merchant = order % 2 == 0 ? "seller" : "merchant-" + order % 101;
        long cents = random.nextLong(-5_000, 100_000);
        owed.merge(merchant, cents, Long::sum);
        sends.add(
            producer.send(
                Message.of(merchant, "order-" + order, (cents + " paid").getBytes(UTF_8))));
        Wait.millis(event % 20 == 0 ? 10 : 0);
      }
    }
  }

  private void startWorker() throws IOException {
    workers.add(ExamplesIT.java(PostgresLedger.class, cluster, postgres.url()));
  }

  private void replaceAWorker() throws IOException {
    workers.removeFirst().destroyForcibly();
    startWorker();
    awaitProgress();
  }

  private void crashTheLeaderOf(long lane) {
    int leader =
        cluster.admin.cluster().logs().stream()
            .filter(log -> log.id() == Ids.logOf(lane))
            .findAny()
            .orElseThrow()
            .leader();
    cluster.processes.node(leader).kill();
    awaitProgress();
    cluster.processes.node(leader).start();
    cluster.awaitHealthy();
  }

  /** A worker that is just starting needs the database, so all have joined by now. */
  private void crashTheDatabase() throws IOException {
    Wait.until(
        () -> assertThat(ledger().workers()).filteredOn(GroupLag.WorkerRow::taking).hasSize(3));
    postgres.crash();
    Wait.until(() -> assertThat(ledger().stuck()).isNotEmpty());
    postgres.start();
    awaitProgress();
  }

  private void awaitProgress() {
    long before = booked();
    Wait.until(() -> assertThat(booked()).isGreaterThan(before + 2_000));
  }

  private List<Long> awaitOpenLanes(int count) {
    int topic = cluster.admin.cluster().topic(TOPIC).orElseThrow().id();
    Wait.until(() -> assertThat(cluster.admin.cluster().openLanes(topic)).hasSize(count));
    return cluster.admin.cluster().openLanes(topic).stream().map(LaneInfo::id).toList();
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic(TOPIC), now.group(TOPIC, "ledger"));
  }

  private long booked() {
    return query("SELECT '', count(*) FROM entries").get("");
  }

  private Map<String, Long> query(String sql) {
    Map<String, Long> values = new HashMap<>();
    try (Connection connection = DriverManager.getConnection(postgres.url());
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.put(rows.getString(1), rows.getLong(2));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
    return values;
  }
}
