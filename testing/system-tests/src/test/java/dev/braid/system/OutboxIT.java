package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Delivery;
import dev.braid.api.GroupSettings;
import dev.braid.api.TopicSettings;
import dev.braid.api.Worker;
import dev.braid.examples.LocalPostgres;
import dev.braid.examples.Outbox;
import dev.braid.examples.PostgresLedger;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The example outbox and ledger, as processes on a real PostgreSQL, during a sale. */
class OutboxIT {
  private static final String TOPIC = "payments";
  private static final int STEPS_PER_ORDER = 3;
  private static final int ORDERS_PER_TRANSACTION = 8;

  /** An event's last digit is its step. These were booked before an earlier step of their order. */
  private static final String OUT_OF_ORDER =
      """
      SELECT '', count(*) FROM (
        SELECT cents % 10 < lag(cents % 10) OVER (PARTITION BY order_id ORDER BY number) AS late
        FROM entries) AS events
      WHERE late
      """;

  /** The outbox's copies that have had rows confirmed, and are waiting to delete them. */
  private static final String WAITING_TO_DELETE =
      "SELECT '', count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

  /** While table {@code stall} has a row, a delete from the outbox waits. */
  private static final String STALL_DELETES =
      """
      CREATE TABLE stall ();
      CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM pg_sleep(600) FROM stall; RETURN NULL; END $$;
      CREATE TRIGGER stall BEFORE DELETE ON outbox EXECUTE FUNCTION stall()
      """;

  private record Place(long lane, long offset) {}

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Process> copies = new ArrayList<>();
  private final Map<String, Long> owed = new ConcurrentHashMap<>();
  private final AtomicLong events = new AtomicLong();

  /** The ledger drops a second copy by its ID, so copies are counted by where they are stored. */
  private final Set<Place> stored = ConcurrentHashMap.newKeySet();

  private LocalPostgres postgres;
  private Process ledger;
  private volatile boolean closing;

  @AfterEach
  void stop() {
    closing = true;
    copies.forEach(copy -> copy.destroyForcibly().onExit().join());
    if (ledger != null) {
      ledger.destroyForcibly().onExit().join();
    }
    if (postgres != null) {
      postgres.close();
    }
  }

  @Test
  void everyRowIsStoredOnceThoughTheOutboxIsKilledAndRunTwice() throws Exception {
    postgres = new LocalPostgres();
    cluster.start(3, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup(TOPIC, "ledger", GroupSettings.DEFAULT);
    try (Connection database = connect();
        Worker _ = cluster.braid.worker(TOPIC, "count", this::count)) {
      Outbox.createTables(database);
      execute(STALL_DELETES);
      ledger = ExamplesIT.java(PostgresLedger.class, cluster, postgres.url());
      List<CompletableFuture<Void>> services = List.of(startService(1), startService(2));
      startCopy();

      killAfterConfirmation(() -> cluster.admin.splitLane(awaitOpenLanes(1).getFirst(), 4));
      List<Long> children = awaitOpenLanes(4);
      killAfterConfirmation(() -> cluster.admin.mergeLanes(children));
      startCopy();
      cluster.admin.splitLane(awaitOpenLanes(1).getFirst(), 3);
      crashTheLeaderOf(awaitOpenLanes(3).getLast());
      copies.removeFirst().destroyForcibly();
      startCopy();
      cluster.admin.mergeLanes(awaitOpenLanes(3));
      awaitProgress();
      closing = true;
      services.forEach(CompletableFuture::join);

      Wait.until(() -> assertThat(count("outbox")).isZero());
      Wait.until(() -> assertThat(count("entries")).isEqualTo(events.get()));
      Wait.until(() -> assertThat(stored).hasSizeGreaterThanOrEqualTo(events.intValue()));
      assertThat(stored.size()).isEqualTo(events.intValue());
    }
    assertThat(query("SELECT merchant, cents FROM balances")).isEqualTo(owed);
    assertThat(query(OUT_OF_ORDER).get("")).isZero();
    assertThat(copies).allMatch(Process::isAlive);
  }

  private void count(Delivery delivery) {
    stored.add(new Place(delivery.lane(), delivery.offset()));
  }

  /** The worst moment: rows are stored, and their replay will go to lanes that never saw them. */
  private void killAfterConfirmation(Runnable seal) throws IOException, SQLException {
    awaitProgress();
    execute("INSERT INTO stall DEFAULT VALUES");
    Wait.until(() -> assertThat(query(WAITING_TO_DELETE).get("")).isOne());
    copies.removeFirst().destroyForcibly().onExit().join();
    execute("DELETE FROM stall");
    execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    seal.run();
    startCopy();
  }

  private void startCopy() throws IOException {
    copies.add(ExamplesIT.java(Outbox.class, cluster, postgres.url()));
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

  private CompletableFuture<Void> startService(int service) {
    return CompletableFuture.runAsync(() -> sell(service), task -> new Thread(task).start());
  }

  /** Most orders are one merchant's. Services' transactions overlap, so IDs commit out of order. */
  private void sell(int service) {
    Random random = new Random(service);
    String sql = "INSERT INTO outbox (merchant, order_id, event) VALUES (?, ?, ?)";
    try (Connection database = connect();
        PreparedStatement insert = database.prepareStatement(sql)) {
      database.setAutoCommit(false);
      for (int step = 0; !closing; step++) {
        for (int i = 0; i < ORDERS_PER_TRANSACTION; i++) {
          int order = step / STEPS_PER_ORDER * ORDERS_PER_TRANSACTION + i;
          String merchant = order % 4 > 0 ? "seller" : "merchant-" + order % 101;
          long cents = 10 * random.nextLong(10_000) + step % STEPS_PER_ORDER;
          insert.setString(1, merchant);
          insert.setString(2, service + "-" + order);
          insert.setString(3, cents + " paid");
          insert.execute();
          owed.merge(merchant, cents, Long::sum);
          events.incrementAndGet();
        }
        Wait.millis(random.nextInt(16));
        database.commit();
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void awaitProgress() {
    int before = stored.size();
    Wait.until(() -> assertThat(stored.size()).isGreaterThan(before + 2_000));
  }

  private List<Long> awaitOpenLanes(int count) {
    int topic = cluster.admin.cluster().topic(TOPIC).orElseThrow().id();
    Wait.until(() -> assertThat(cluster.admin.cluster().openLanes(topic)).hasSize(count));
    return cluster.admin.cluster().openLanes(topic).stream().map(LaneInfo::id).toList();
  }

  private long count(String table) {
    return query("SELECT '', count(*) FROM " + table).get("");
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(postgres.url());
  }

  private void execute(String sql) throws SQLException {
    try (Connection database = connect();
        Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }

  private Map<String, Long> query(String sql) {
    Map<String, Long> values = new HashMap<>();
    try (Connection database = connect();
        Statement statement = database.createStatement();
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
