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
import java.util.ArrayList;
import java.util.List;

/**
 * Publishes a PostgreSQL outbox table. A service inserts a row in the same transaction as its own
 * change, and this sends the row exactly once, in order. Kill it at any moment, and run as many
 * copies as you like. It exits at any failure, for its supervisor to restart it.
 *
 * <p>An open bug breaks that: after a failover to an asynchronous standby, a row may be sent again
 * under a new ID. See journal/bugs/outbox-repeats-after-a-failover.md.
 */
public final class OutboxRelay {
  private static final int BATCH_ROWS = 2_000;
  private static final int IDLE_MILLIS = 10;

  /**
   * The name is kept with the counter, so a database that counts from 1 again has another. The
   * checks refuse a row that could never be sent, and would stop all those behind it.
   *
   * <p>An ID is drawn at the insert, and the transaction that inserts first may commit last. So the
   * trigger draws it again at the commit, while the transaction still holds its locks.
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
      DO $once$ BEGIN
        IF NOT EXISTS (SELECT FROM pg_trigger
            WHERE tgrelid = 'outbox'::regclass AND tgname = 'outbox_commit') THEN
          ALTER TABLE outbox ADD timeline text NOT NULL DEFAULT '';
          CREATE OR REPLACE FUNCTION outbox_commit() RETURNS trigger LANGUAGE plpgsql
            SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
              EXECUTE format('UPDATE %s SET id = DEFAULT WHERE id = $1', TG_RELID::regclass)
                USING NEW.id;
              RETURN NULL;
            END $$;
          REVOKE ALL ON FUNCTION outbox_commit FROM PUBLIC;
          CREATE CONSTRAINT TRIGGER outbox_commit AFTER INSERT ON outbox
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION outbox_commit();
        END IF;
      END $once$;
      """;

  /**
   * IDs will not do as numbers: row 8 may commit after row 9 has been sent, and could then never be
   * stored. So committed rows are numbered here, one transaction at a time. The numbers are on the
   * database's disk before they are sent, so all copies agree on them.
   *
   * <p>A failover or a restore may take the counter back. It also begins a timeline, so that is
   * part of a row's name, and no name gives a number twice.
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
      UPDATE outbox SET number = (SELECT last FROM outbox_counter) + place,
        timeline = (SELECT '/' || system_identifier || '/'
          || left(pg_walfile_name(pg_current_wal_lsn()), 8) FROM pg_control_system())
      FROM fresh WHERE outbox.id = fresh.id
      """
          .formatted(BATCH_ROWS);

  private static final String READ =
      """
      SELECT number, (SELECT name FROM outbox_counter) || timeline AS name, merchant, order_id, event
      FROM outbox WHERE number > ? ORDER BY 1 LIMIT ?
      """;

  /** Under the same lock, or two copies could deadlock. */
  private static final String DELETE =
      "SELECT pg_advisory_xact_lock(1); DELETE FROM outbox WHERE number <= ?";

  private record Row(String name, long number, Message message) {}

  private OutboxRelay() {}

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: OutboxRelay SEEDS JDBC_URL");
      System.exit(2);
    }
    try (HikariDataSource pool = PostgresLedger.pool(arguments[1], 1);
        Connection database = pool.getConnection();
        Braid braid = Cluster.connect(arguments[0])) {
      createTables(database);
      publish(database, braid);
    }
  }

  public static void createTables(Connection database) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(SCHEMA);
    }
  }

  /**
   * Rows are deleted only once they are confirmed, so a restart begins with the oldest in doubt.
   */
  private static void publish(Connection database, Braid braid)
      throws SQLException, InterruptedException {
    database.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    for (List<Row> rows = awaitRows(database, 0); ; ) {
      String name = rows.get(0).name();
      try (NamedProducer producer = braid.namedProducer("payments", name);
          PreparedStatement delete = database.prepareStatement(DELETE)) {
        while (rows.get(0).name().equals(name)) {
          for (Row row : rows) {
            var unused = producer.send(row.number(), row.message());
          }
          producer.flush(); // Throws unless every row is proved to be stored.
          delete.setLong(1, rows.get(rows.size() - 1).number());
          delete.execute();
          rows = awaitRows(database, rows.get(rows.size() - 1).number());
        }
      }
    }
  }

  /** The next rows after this number, all of one name. */
  private static List<Row> awaitRows(Connection database, long after)
      throws SQLException, InterruptedException {
    try (Statement statement = database.createStatement();
        PreparedStatement read = database.prepareStatement(READ)) {
      read.setLong(1, after);
      read.setInt(2, BATCH_ROWS);
      while (true) {
        statement.execute(NUMBER);
        List<Row> rows = rowsOf(read);
        if (!rows.isEmpty()) {
          return rows.stream().takeWhile(it -> it.name().equals(rows.get(0).name())).toList();
        }
        Thread.sleep(IDLE_MILLIS);
      }
    }
  }

  private static List<Row> rowsOf(PreparedStatement read) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (ResultSet row = read.executeQuery()) {
      while (row.next()) {
        byte[] event = row.getString("event").getBytes(UTF_8);
        Message message = Message.of(row.getString("merchant"), row.getString("order_id"), event);
        rows.add(new Row(row.getString("name"), row.getLong("number"), message));
      }
    }
    return rows;
  }
}
