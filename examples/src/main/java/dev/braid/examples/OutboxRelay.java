package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.zaxxer.hikari.HikariDataSource;
import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.UnprovedException;
import dev.braid.protocol.model.Message;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Publishes a PostgreSQL outbox table. A service inserts a row in the same transaction as its own
 * change, and this sends the row exactly once, in order. Kill it at any moment, and run as many
 * copies as you like. It exits at any failure, for its supervisor to restart it. A row that the
 * cluster cannot prove to be stored is moved to {@code outbox_unproved}, for someone to check.
 */
public final class OutboxRelay {
  private static final int BATCH_ROWS = 2_000;
  private static final int IDLE_MILLIS = 10;

  /**
   * A failover or a restore may take the numbers back. It also begins a timeline, so that is part
   * of a row's name, and no name gives a number twice.
   */
  private static final String TIMELINE =
      "(SELECT '/' || system_identifier || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8)"
          + " FROM pg_control_system())";

  /**
   * The name is kept in the database, so one that counts from 1 again has another. The checks
   * refuse a row that could never be sent, and would stop all those behind it.
   *
   * <p>The trigger numbers a row at its commit, while the transaction still holds its locks. So an
   * order's events follow their commits, and a standby that has a row has its name and number too.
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
            WHERE tgrelid = 'outbox'::regclass AND tgname = 'outbox_number') THEN
          ALTER TABLE outbox ADD IF NOT EXISTS timeline text NOT NULL DEFAULT '';
          DROP FUNCTION IF EXISTS outbox_commit CASCADE;
          UPDATE outbox SET number = last + place, timeline = :timeline
            FROM outbox_counter, (SELECT id, row_number() OVER (ORDER BY id) AS place
              FROM outbox WHERE number IS NULL) AS left_by_an_older_relay
            WHERE outbox.id = left_by_an_older_relay.id;
          CREATE SEQUENCE IF NOT EXISTS outbox_numbers;
          PERFORM setval('outbox_numbers', 1 + greatest(last, (SELECT max(number) FROM outbox)), false)
            FROM outbox_counter;
          CREATE OR REPLACE FUNCTION outbox_number() RETURNS trigger LANGUAGE plpgsql
            SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
              PERFORM pg_advisory_xact_lock_shared(TG_RELID::int, 1);
              EXECUTE format('UPDATE %s SET number = $1, timeline = $2 WHERE id = $3', TG_RELID::regclass)
                USING nextval(format('%I.outbox_numbers', TG_TABLE_SCHEMA)), :timeline, NEW.id;
              RETURN NULL;
            END $$;
          REVOKE ALL ON FUNCTION outbox_number FROM PUBLIC;
          CREATE CONSTRAINT TRIGGER outbox_number AFTER INSERT ON outbox INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.number IS NULL) EXECUTE FUNCTION outbox_number();
          ALTER TABLE outbox ENABLE ALWAYS TRIGGER outbox_number;
        END IF;
      END $once$;
      CREATE TABLE IF NOT EXISTS outbox_unproved (LIKE outbox, PRIMARY KEY (timeline, number));
      """
          .replace(":timeline", TIMELINE);

  /** The number that ends the next batch, or 0. */
  private static final String END_OF_BATCH =
      "SELECT max(number) FROM (SELECT number FROM outbox WHERE number > ? ORDER BY 1 LIMIT ?) AS"
          + " it";

  /**
   * Row 8 may commit after row 9, and could never be stored once that has been sent. So this waits
   * for every transaction that has drawn a number, and delays none.
   */
  private static final String AWAIT_COMMITS =
      """
      DO $$ DECLARE committing text[]; BEGIN LOOP
        committing := array(SELECT virtualtransaction FROM pg_locks
          WHERE locktype = 'advisory' AND (classid, objid, objsubid) = ('outbox'::regclass, 1, 2)
            AND (committing IS NULL OR pid IS NULL OR virtualtransaction = ANY (committing)));
        EXIT WHEN committing = '{}';
        PERFORM pg_sleep(0.001);
      END LOOP; END $$
      """;

  /**
   * It also writes, which puts every earlier commit on the disk. Otherwise a crash could take back
   * a row that has been sent, and give its number to another.
   */
  private static final String READ =
      """
      WITH counted AS (
        UPDATE outbox_counter SET last = greatest(last, ?)
        RETURNING name, set_config('synchronous_commit', 'on', true))
      SELECT number, name || timeline AS name, merchant, order_id, event
      FROM outbox, counted WHERE number > ? AND number <= ? ORDER BY 1 LIMIT ?
      """;

  private static final String SET_ASIDE =
      """
      INSERT INTO outbox_unproved (id, number, merchant, order_id, event, timeline)
      SELECT id, number, merchant, order_id, event, timeline FROM outbox WHERE number = ANY (?)
      ON CONFLICT DO NOTHING
      """;

  /** Under a lock, or two copies could deadlock. */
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
   * Rows are deleted only once they are confirmed or set aside, so a restart begins with the oldest
   * in doubt.
   */
  private static void publish(Connection database, Braid braid)
      throws SQLException, InterruptedException {
    database.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    for (List<Row> rows = awaitRows(database, 0); ; ) {
      String name = rows.get(0).name();
      ProducerOptions options = ProducerOptions.DEFAULT.withReplaying(true);
      try (NamedProducer producer = braid.namedProducer("payments", name, options);
          PreparedStatement delete = database.prepareStatement(DELETE)) {
        while (rows.get(0).name().equals(name)) {
          setAside(database, send(producer, rows));
          delete.setLong(1, rows.get(rows.size() - 1).number());
          delete.execute();
          rows = awaitRows(database, rows.get(rows.size() - 1).number());
        }
      }
    }
  }

  /** Returns the numbers that are unproved. Throws unless every other row is stored. */
  private static List<Long> send(NamedProducer producer, List<Row> rows) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    rows.forEach(row -> answers.add(producer.send(row.number(), row.message())));
    List<Long> unproved = new ArrayList<>();
    try {
      producer.flush();
    } catch (UnprovedException e) {
      for (int i = 0; i < rows.size(); i++) {
        if (answers.get(i).isCompletedExceptionally()) {
          unproved.add(rows.get(i).number());
        }
      }
    }
    return unproved;
  }

  private static void setAside(Connection database, List<Long> numbers) throws SQLException {
    if (!numbers.isEmpty()) {
      try (PreparedStatement insert = database.prepareStatement(SET_ASIDE)) {
        insert.setArray(1, database.createArrayOf("bigint", numbers.toArray()));
        System.err.println(insert.executeUpdate() + " rows are set aside in outbox_unproved");
      }
    }
  }

  /** The next rows after this number, all of one name. */
  private static List<Row> awaitRows(Connection database, long after)
      throws SQLException, InterruptedException {
    try (Statement statement = database.createStatement();
        PreparedStatement find = database.prepareStatement(END_OF_BATCH);
        PreparedStatement read = database.prepareStatement(READ)) {
      find.setLong(1, after);
      find.setInt(2, BATCH_ROWS);
      read.setLong(2, after);
      read.setInt(4, BATCH_ROWS);
      while (true) {
        long end = numberOf(find);
        if (end == 0) {
          Thread.sleep(IDLE_MILLIS);
          continue;
        }
        statement.execute(AWAIT_COMMITS);
        read.setLong(1, end);
        read.setLong(3, end);
        List<Row> rows = rowsOf(read);
        if (!rows.isEmpty()) {
          return rows.stream().takeWhile(it -> it.name().equals(rows.get(0).name())).toList();
        }
      }
    }
  }

  private static long numberOf(PreparedStatement query) throws SQLException {
    try (ResultSet row = query.executeQuery()) {
      row.next();
      return row.getLong(1);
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
