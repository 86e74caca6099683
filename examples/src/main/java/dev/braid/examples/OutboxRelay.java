package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.zaxxer.hikari.HikariDataSource;
import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.protocol.model.Message;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Publishes a PostgreSQL outbox table. A service inserts a row in the same transaction as its own
 * change, and this sends the row exactly once, in order. Kill it at any moment, and run as many
 * copies as you like. It exits at any failure, for its supervisor to restart it.
 */
public final class OutboxRelay {
  private static final int BATCH_ROWS = 2_000;
  private static final int IDLE_MILLIS = 10;

  /**
   * The name is kept with the counter, so a database that counts from 1 again has another. The
   * checks refuse a row that could never be sent, and would stop all those behind it.
   */
  private static final String SCHEMA =
      """
      SELECT pg_advisory_xact_lock(1);
      CREATE TABLE IF NOT EXISTS outbox (
        id bigserial PRIMARY KEY,
        number bigint UNIQUE,
        merchant text NOT NULL CHECK (octet_length(merchant) <= 1024),
        order_id text NOT NULL CHECK (octet_length(order_id) <= 1024),
        event text NOT NULL CHECK (octet_length(event) <= 1000000));
      CREATE TABLE IF NOT EXISTS outbox_counter AS
        SELECT 'outbox-' || gen_random_uuid() AS name, 0::bigint AS last;
      """;

  /**
   * IDs will not do as numbers: row 8 may commit after row 9 has been sent, and could then never be
   * stored. So committed rows are numbered here, one transaction at a time. The numbers are on the
   * database's disk before they are sent, so all copies agree on them.
   */
  private static final String NUMBER =
      """
      SELECT pg_advisory_xact_lock(1), set_config('synchronous_commit', 'on', true);
      WITH fresh AS (
        SELECT id, row_number() OVER (ORDER BY id) AS place
        FROM (SELECT id, number FROM outbox ORDER BY id LIMIT %d) AS oldest WHERE number IS NULL),
      counted AS (
        UPDATE outbox_counter SET last = last + (SELECT count(*) FROM fresh)
        WHERE EXISTS (SELECT FROM fresh))
      UPDATE outbox SET number = (SELECT last FROM outbox_counter) + place
      FROM fresh WHERE outbox.id = fresh.id
      """
          .formatted(BATCH_ROWS);

  private static final String READ =
      "SELECT number, merchant, order_id, event FROM outbox WHERE number > ? ORDER BY 1 LIMIT ?";

  /** Under the same lock, or two copies could deadlock. */
  private static final String DELETE =
      "SELECT pg_advisory_xact_lock(1); DELETE FROM outbox WHERE number <= ?";

  private OutboxRelay() {}

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: OutboxRelay SEEDS JDBC_URL");
      System.exit(2);
    }
    try (HikariDataSource pool = PostgresLedger.pool(arguments[1], 1);
        Connection database = pool.getConnection();
        Braid braid = Braid.connect(arguments[0])) {
      createTables(database);
      publish(database, braid.namedProducer("payments", nameIn(database)));
    }
  }

  public static void createTables(Connection database) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(SCHEMA);
    }
  }

  private static String nameIn(Connection database) throws SQLException {
    try (Statement statement = database.createStatement();
        ResultSet row = statement.executeQuery("SELECT name FROM outbox_counter")) {
      row.next();
      return row.getString("name");
    }
  }

  /**
   * Rows are deleted only once they are confirmed, so a restart begins with the oldest in doubt.
   */
  private static void publish(Connection database, NamedProducer producer)
      throws SQLException, InterruptedException {
    database.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    try (Statement statement = database.createStatement();
        PreparedStatement read = database.prepareStatement(READ);
        PreparedStatement delete = database.prepareStatement(DELETE)) {
      for (long last = 0; ; ) {
        statement.execute(NUMBER);
        long sent = sendAfter(last, read, producer);
        if (sent == last) {
          Thread.sleep(IDLE_MILLIS);
        } else {
          producer.flush(); // Throws unless every row is confirmed.
          delete.setLong(1, sent);
          delete.execute();
          last = sent;
        }
      }
    }
  }

  /** Returns the last number that it sent, or the given one if there were no rows. */
  private static long sendAfter(long number, PreparedStatement read, NamedProducer producer)
      throws SQLException {
    read.setLong(1, number);
    read.setInt(2, BATCH_ROWS);
    long last = number;
    try (ResultSet rows = read.executeQuery()) {
      while (rows.next()) {
        last = rows.getLong("number");
        byte[] event = rows.getString("event").getBytes(UTF_8);
        Message message = Message.of(rows.getString("merchant"), rows.getString("order_id"), event);
        var unused = producer.send(last, message);
      }
    }
    return last;
  }
}
