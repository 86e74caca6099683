package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.examples.LocalPostgres;
import dev.braid.examples.OutboxRelay;
import dev.braid.examples.PostgresLedger;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The example relay and ledger, as processes on a real PostgreSQL. */
@Tag("slow")
@Timeout(600)
class OutboxRelayIT {
  private static final String TOPIC = "payments";
  private static final int ROWS = 200_000;
  private static final int LATE_ROWS = 100;

  /** Each row's cents are its place among the rows, and an order has four. */
  private static final String INSERT =
      """
      INSERT INTO outbox (merchant, order_id, event)
      SELECT 'merchant-' || i / 4 %% 200, 'order-' || i / 4, i || ' paid'
      FROM generate_series(%d, %d) AS i
      """;

  private static final String OUT_OF_ORDER =
      """
      SELECT count(*) FROM (
        SELECT cents < lag(cents) OVER (PARTITION BY order_id ORDER BY number) AS late
        FROM entries) AS events
      WHERE late
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final List<Process> processes = new ArrayList<>();
  private LocalPostgres postgres;

  @AfterEach
  void stop() {
    processes.forEach(it -> it.destroyForcibly().onExit().join());
    if (postgres != null) {
      postgres.close();
    }
  }

  @Test
  void everyRowIsStoredAndBookedOnceThroughTenKills() throws IOException, SQLException {
    postgres = new LocalPostgres();
    cluster.start(3, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    start(PostgresLedger.class);
    try (Connection prompt = DriverManager.getConnection(postgres.url());
        Connection late = DriverManager.getConnection(postgres.url())) {
      OutboxRelay.createTables(prompt);
      late.setAutoCommit(false);
      late.createStatement().execute(INSERT.formatted(0, LATE_ROWS - 1));
      prompt.createStatement().execute(INSERT.formatted(LATE_ROWS, ROWS - 1));
      for (int kill = 1; kill <= 10; kill++) {
        Process relay = start(OutboxRelay.class);
        awaitProgress();
        killWithRowsInDoubt(relay, prompt, kill % 2 == 0);
        switch (kill) {
          case 2 -> cluster.admin.splitLane(awaitOpenLanes(1).getFirst(), 4);
          case 4 -> cluster.processes.node(1).kill();
          case 5 -> late.commit(); // Its rows have the lowest IDs.
          case 6 -> restartNode();
          case 8 -> cluster.admin.mergeLanes(awaitOpenLanes(4));
          default -> {}
        }
      }
    }
    start(OutboxRelay.class);
    start(OutboxRelay.class);

    Wait.until(() -> assertThat(unsent()).isZero());
    Wait.until(() -> assertThat(query("SELECT count(*) FROM entries")).isEqualTo(ROWS));
    assertThat(query("SELECT count(DISTINCT cents) FROM entries")).isEqualTo(ROWS);
    assertThat(query(OUT_OF_ORDER)).isZero();
    assertThat(countStored()).as("the ledger would hide a second copy").isEqualTo(ROWS);
  }

  @Test
  void rowsAreStoredAfterAFailoverTakesTheCounterBack() throws IOException, SQLException {
    startWithTables();
    execute(INSERT.formatted(0, 99));
    relayAll();
    failOver();
    execute("UPDATE outbox_counter SET last = 50"); // As on a standby that was behind.
    execute("SELECT setval('outbox_numbers', 50)");

    execute(INSERT.formatted(100, 199));
    relayAll();
    assertThat(stored()).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void rowsAreStoredOnceAfterAFailoverToAStandbyThatHasOnlyTheirInsert()
      throws IOException, SQLException {
    startWithTables();
    execute(INSERT.formatted(0, 99));
    execute("CREATE TABLE replicated AS TABLE outbox");
    relayAll();
    failOver();
    execute("INSERT INTO outbox TABLE replicated; UPDATE outbox_counter SET last = 0");

    execute(INSERT.formatted(100, 100));
    relayAll();
    assertThat(stored()).hasSize(101).doesNotHaveDuplicates();
  }

  @Test
  void aRowThatCommitsAfterAHigherNumberIsNotPassed() throws IOException, SQLException {
    startWithTables();
    try (Connection slow = DriverManager.getConnection(postgres.url())) {
      slow.setAutoCommit(false);
      slow.createStatement().execute(INSERT.formatted(0, 0) + "; SET CONSTRAINTS ALL IMMEDIATE");
      execute(INSERT.formatted(1, 1));
      start(OutboxRelay.class);
      String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      Wait.until(() -> assertThat(query(waiting) + stored().size()).isPositive());
      execute(INSERT.formatted(2, 2));
      slow.commit();
    }
    Wait.until(() -> assertThat(unsent()).isZero());
    assertThat(stored()).containsExactly("0 paid", "1 paid", "2 paid");
  }

  @Test
  void rowsThatAnOlderRelayLeftAreSent() throws IOException, SQLException {
    startWithTables();
    execute("DROP FUNCTION outbox_number CASCADE; ALTER TABLE outbox DROP timeline");
    execute(INSERT.formatted(0, 1));
    execute("UPDATE outbox SET number = 7 WHERE id = 1; UPDATE outbox_counter SET last = 7");
    relayAll();
    execute(INSERT.formatted(2, 2));
    relayAll();
    assertThat(stored()).containsExactly("0 paid", "1 paid", "2 paid");
  }

  @Test
  void aRowThatCannotBeProvedIsSetAsideAndTheRelayGoesOn() throws IOException, SQLException {
    startWithTables();
    execute(INSERT.formatted(0, 2));
    execute("CREATE TABLE undeleted AS TABLE outbox");
    relayAll();
    cluster.admin.splitLane(awaitOpenLanes(1).getFirst(), 2);
    cluster.admin.alterTopic(TOPIC, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(1)));
    NamedProducerIT.awaitExpiry(cluster);
    execute("INSERT INTO outbox TABLE undeleted");
    execute(INSERT.formatted(3, 3));
    relayAll();

    // The watermarks themselves prove a name's first and last rows.
    assertThat(query("SELECT count(*) FROM outbox_unproved")).isOne();
    assertThat(query("SELECT count(*) FROM outbox_unproved WHERE event = '1 paid'")).isOne();
  }

  private void failOver() throws IOException, SQLException {
    execute(
        "DO $$ BEGIN EXECUTE format('COPY (SELECT) TO %L',"
            + " current_setting('data_directory') || '/standby.signal'); END $$");
    postgres.crash();
    postgres.start();
    execute("SELECT pg_promote()");
  }

  @Test
  void anOrdersEventsFollowTheirCommits() throws IOException, SQLException {
    startWithTables();
    try (Connection slow = DriverManager.getConnection(postgres.url())) {
      slow.setAutoCommit(false);
      slow.createStatement().execute(INSERT.formatted(1, 1));
      execute(INSERT.formatted(0, 0));
      slow.commit();
    }
    relayAll();
    assertThat(stored()).containsExactly("0 paid", "1 paid");
  }

  private void startWithTables() throws IOException, SQLException {
    postgres = new LocalPostgres();
    cluster.start(1, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    try (Connection database = DriverManager.getConnection(postgres.url())) {
      OutboxRelay.createTables(database);
    }
  }

  private void relayAll() throws IOException {
    Process relay = start(OutboxRelay.class);
    Wait.until(() -> assertThat(unsent()).isZero());
    relay.destroyForcibly().onExit().join();
  }

  private List<String> stored() {
    return cluster.admin.readLane(awaitOpenLanes(1).getFirst(), Range.ALL, 0).deliveries().stream()
        .map(it -> new String(it.message().value(), UTF_8))
        .toList();
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(postgres.url());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** A lock on a numbered row keeps the relay from deleting a batch that it has sent. */
  private void killWithRowsInDoubt(Process relay, Connection database, boolean afterTheirSends)
      throws SQLException {
    database.setAutoCommit(false);
    if (afterTheirSends) {
      String lock = "SELECT FROM outbox WHERE number > 0 ORDER BY number LIMIT 1 FOR UPDATE";
      while (!database.createStatement().executeQuery(lock).next()) {
        assertThat(relay.isAlive()).isTrue();
      }
      String blocked =
          "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE"
              + " '%DELETE FROM outbox%'";
      Wait.until(() -> assertThat(query(blocked)).isPositive());
    }
    relay.destroyForcibly().onExit().join();
    // Its delete would otherwise go on, though its process is gone.
    query(
        "SELECT count(pg_terminate_backend(pid, 30000)) FROM pg_stat_activity WHERE pid <>"
            + " pg_backend_pid() AND query LIKE '%DELETE FROM outbox%'");
    database.rollback();
    assertThat(unsent()).isPositive();
  }

  private void restartNode() {
    cluster.processes.node(1).start();
    cluster.awaitHealthy();
  }

  private Process start(Class<?> example) throws IOException {
    processes.add(ExamplesIT.java(example, cluster, postgres.url()));
    return processes.getLast();
  }

  private void awaitProgress() {
    String numbered = "SELECT last FROM outbox_counter";
    for (long goal = query(numbered) + 8_000; query(numbered) < goal; ) {
      assertThat(processes.getLast().isAlive()).isTrue();
      Wait.millis(10);
    }
  }

  private int countStored() {
    Set<List<Long>> places = ConcurrentHashMap.newKeySet();
    try (var _ =
        cluster.braid.worker(TOPIC, "count", it -> places.add(List.of(it.lane(), it.offset())))) {
      Wait.until(() -> assertThat(places.size()).isGreaterThanOrEqualTo(ROWS));
      Wait.until(() -> assertThat(lag()).isZero());
    }
    return places.size();
  }

  private long lag() {
    Snapshot now = cluster.snapshot();
    return GroupLag.totals(now, now.topics(TOPIC)).stream()
        .mapToLong(it -> it.lagMessages() + it.unansweredLanes())
        .sum();
  }

  private List<Long> awaitOpenLanes(int count) {
    int topic = cluster.admin.cluster().topic(TOPIC).orElseThrow().id();
    Wait.until(() -> assertThat(cluster.admin.cluster().openLanes(topic)).hasSize(count));
    return cluster.admin.cluster().openLanes(topic).stream().map(LaneInfo::id).toList();
  }

  private long unsent() {
    return query("SELECT count(*) FROM outbox");
  }

  private long query(String sql) {
    try (Connection connection = DriverManager.getConnection(postgres.url());
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }
}
