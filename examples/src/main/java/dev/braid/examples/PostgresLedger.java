package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.zaxxer.hikari.HikariDataSource;
import dev.braid.client.BatchHandler;
import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.PoisonMessageException;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Function;
import javax.sql.DataSource;

/**
 * Keeps merchants' balances in PostgreSQL, with one transaction for each batch. Any number of
 * workers may share the database, and be killed at any moment: an entry's primary key is its
 * message's ID, and only new entries change a balance.
 */
public final class PostgresLedger implements BatchHandler {
  /** The transactions that one worker has under way. */
  public static final int CONCURRENCY = 2;

  /**
   * A balance is the sum of a few rows, so that a sale's transactions do not queue for one lock.
   */
  private static final String SCHEMA =
      """
      SELECT pg_advisory_xact_lock(0); -- Workers that start together would race to create these.
      CREATE TABLE IF NOT EXISTS entries (
        producer bigint,
        counter bigint,
        fingerprint bigint,
        number bigserial,
        merchant text NOT NULL,
        order_id text NOT NULL,
        cents bigint NOT NULL,
        PRIMARY KEY (producer, counter, fingerprint));
      CREATE TABLE IF NOT EXISTS subtotals (
        merchant text,
        stripe int,
        cents bigint NOT NULL,
        PRIMARY KEY (merchant, stripe));
      CREATE OR REPLACE VIEW balances AS
        SELECT merchant, sum(cents) AS cents FROM subtotals GROUP BY merchant;
      """;

  /** One statement, and so one transaction. It locks subtotals in one order, against deadlocks. */
  private static final String BOOK =
      """
      WITH booked AS (
        INSERT INTO entries (producer, counter, fingerprint, merchant, order_id, cents)
        SELECT * FROM unnest(
          ?::bigint[], ?::bigint[], ?::bigint[], ?::text[], ?::text[], ?::bigint[])
        ON CONFLICT DO NOTHING
        RETURNING merchant, cents)
      INSERT INTO subtotals
      SELECT merchant, pg_backend_pid() % 64, sum(cents) FROM booked
      GROUP BY merchant ORDER BY merchant
      ON CONFLICT (merchant, stripe) DO UPDATE SET cents = subtotals.cents + excluded.cents
      """;

  private final DataSource database;

  /** Creates the tables, unless they exist. */
  public PostgresLedger(DataSource database) throws SQLException {
    this.database = database;
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(SCHEMA);
    }
  }

  public static void main(String[] arguments) throws SQLException {
    if (arguments.length != 2) {
      System.err.println("usage: PostgresLedger SEEDS JDBC_URL");
      System.exit(2);
    }
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(CONCURRENCY);
    try (HikariDataSource database = pool(arguments[1], CONCURRENCY);
        Braid braid = Braid.connect(arguments[0]);
        Worker worker =
            braid.batchWorker("payments", "ledger", options, new PostgresLedger(database))) {
      worker.ready().join();
      worker.stopped().join();
    }
  }

  /**
   * Without a connection a call soon throws, so that its slices can go to a worker that has one.
   */
  public static HikariDataSource pool(String url, int connections) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(url);
    pool.setMaximumPoolSize(connections);
    pool.setConnectionTimeout(250);
    pool.addDataSourceProperty("loginTimeout", "30"); // Or a cold JVM would get only 1 s.
    // A database whose machine died says nothing more. A call must end within handlerTimeout.
    pool.addDataSourceProperty("socketTimeout", "20");
    return pool;
  }

  /**
   * Returning says that the whole batch is committed. If this throws, Braid finds the message at
   * fault.
   */
  @Override
  public void handle(List<Delivery> batch) throws SQLException {
    try (Connection connection = database.getConnection();
        PreparedStatement book = connection.prepareStatement(BOOK)) {
      book.setArray(1, column(connection, "bigint", batch, it -> it.id().producer()));
      book.setArray(2, column(connection, "bigint", batch, it -> it.id().counter()));
      book.setArray(3, column(connection, "bigint", batch, it -> it.id().fingerprint()));
      book.setArray(4, column(connection, "text", batch, it -> it.message().key()));
      book.setArray(5, column(connection, "text", batch, it -> it.message().subKey()));
      book.setArray(6, column(connection, "bigint", batch, PostgresLedger::cents));
      book.executeUpdate();
    }
  }

  private static long cents(Delivery event) {
    try {
      return Long.parseLong(new String(event.message().value(), UTF_8).split(" ", 2)[0]);
    } catch (NumberFormatException e) {
      throw new PoisonMessageException(e); // Unlike an SQLException, it may be dead-lettered.
    }
  }

  private static Array column(
      Connection connection, String type, List<Delivery> batch, Function<Delivery, Object> field)
      throws SQLException {
    return connection.createArrayOf(type, batch.stream().map(field).toArray());
  }
}
