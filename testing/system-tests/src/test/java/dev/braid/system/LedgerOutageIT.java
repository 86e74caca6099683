package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.examples.LocalPostgres;
import dev.braid.examples.PostgresLedger;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.Snapshot;
import dev.braid.view.TopicRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The example ledger while its database refuses logins, or holds a lock. */
@Tag("slow")
class LedgerOutageIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Exception> failures = new CopyOnWriteArrayList<>();
  private LocalPostgres postgres;
  private HikariDataSource pool;

  @BeforeEach
  void bookSome() throws IOException, SQLException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 8, TopicSettings.DEFAULT);
    postgres = new LocalPostgres();
    execute("CREATE ROLE clerk SUPERUSER");
    pool = PostgresLedger.pool(postgres.url() + "&options=-c%20role=clerk", 2);
    PostgresLedger ledger = new PostgresLedger(pool);
    for (int worker = 0; worker < 2; worker++) {
      cluster
          .braid
          .batchWorker(
              "payments",
              "ledger",
              WorkerOptions.DEFAULT,
              batch -> {
                try {
                  ledger.handle(batch);
                } catch (SQLException | RuntimeException e) {
                  failures.add(e);
                  throw e;
                }
              })
          .ready()
          .join();
    }
    cluster.admin.setDeadLetters("payments", "ledger", "dead", 3);
    pay(300);
    awaitBooked(300);
    failures.clear();
  }

  @AfterEach
  void stop() {
    pool.close();
    postgres.close();
  }

  /** A login that names an unknown role or time zone fails with a code of bad data, 22023. */
  @Test
  void aRefusedLoginIsNoMessagesFault() throws IOException, SQLException {
    execute("ALTER ROLE clerk RENAME TO absent");
    postgres.crash();
    postgres.start();
    pay(60);
    Wait.millis(30_000);

    Snapshot now = cluster.snapshot();
    assertThat(TopicRow.of(now, now.topic("dead")).messages()).as("dead letters").isZero();
    assertThat(failures)
        .hasOnlyElementsOfType(SQLException.class)
        .anyMatch(it -> "22023".equals(((SQLException) it).getSQLState()));
    execute("ALTER ROLE absent RENAME TO clerk");
    awaitBooked(360);
  }

  @Test
  void aStatementThatIsGivenUpLeavesTheServer() throws SQLException {
    try (Connection migration = DriverManager.getConnection(postgres.url())) {
      migration.createStatement().execute("BEGIN; LOCK entries");
      pay(3_000);
      Wait.until(() -> assertThat(failures).hasSizeGreaterThanOrEqualTo(4));
      assertThat(count("pg_stat_activity WHERE wait_event_type = 'Lock'"))
          .as("the statements of a pool of 2")
          .isLessThanOrEqualTo(2);
    }
    awaitBooked(3_300);
  }

  private void pay(int payments) {
    try (Producer producer = cluster.braid.producer("payments")) {
      for (int i = 0; i < payments; i++) {
        var _ = producer.send(Message.of("shop-" + i % 50, "order-" + i, "1 paid".getBytes(UTF_8)));
      }
    }
  }

  private void awaitBooked(long entries) {
    Wait.until(() -> assertThat(count("entries")).isEqualTo(entries));
  }

  private long count(String rows) {
    try (Connection connection = DriverManager.getConnection(postgres.url());
        ResultSet result =
            connection.createStatement().executeQuery("SELECT count(*) FROM " + rows)) {
      result.next();
      return result.getLong(1);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(postgres.url())) {
      connection.createStatement().execute(sql);
    }
  }
}
