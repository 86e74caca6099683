package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.zaxxer.hikari.HikariDataSource;
import dev.braid.client.Admin;
import dev.braid.client.BatchHandler;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Drives a flash sale into a {@link PostgresLedger}, with splitting and then without, each time on
 * a new topic and a new database. Prints how fast the sale was booked and how long other merchants
 * waited, from when each send was due to its commit; and checks every balance.
 */
public final class Sale {
  private static final String SELLER = "seller";
  private static final int LANES = 8;
  private static final int MERCHANTS = 2_000;
  private static final int USUAL_PER_SECOND = 4_000;
  private static final int EVENTS_PER_ORDER = 3;
  private static final int WARM_UP_SECONDS = 10;
  private static final int SALE_SECONDS = 20;
  private static final long SECOND = 1_000_000_000;

  private final Map<String, Long> owed = new ConcurrentHashMap<>();
  private final LongAdder sent = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder bookedOfSale = new LongAdder();

  /** Other merchants' latencies in microseconds, by the second of the sale in which they sent. */
  private final List<Histogram> latencies =
      Stream.<Histogram>generate(() -> new ConcurrentHistogram(2)).limit(SALE_SECONDS).toList();

  private final long saleAt = System.nanoTime() + WARM_UP_SECONDS * SECOND;
  private final long endAt = saleAt + SALE_SECONDS * SECOND;

  private Sale() {}

  public static void main(String[] arguments) throws IOException, SQLException {
    if (arguments.length != 3) {
      System.err.println("usage: Sale SEEDS MESSAGES_PER_SECOND WORKERS");
      System.exit(2);
    }
    System.setProperty("braid.log", "warn");
    int workers = Integer.parseInt(arguments[2]);
    for (boolean splitting : List.of(true, false)) {
      String topic = "sale-" + System.currentTimeMillis();
      try (LocalPostgres postgres = new LocalPostgres();
          HikariDataSource database =
              PostgresLedger.pool(postgres.url(), workers * PostgresLedger.CONCURRENCY + 1);
          Braid braid = Cluster.connect(arguments[0]);
          Admin admin = braid.admin()) {
        admin.createTopic(topic, LANES, TopicSettings.DEFAULT.withSplitting(splitting));
        try {
          String result =
              new Sale().run(braid, topic, database, Integer.parseInt(arguments[1]), workers);
          System.out.println("splitting " + (splitting ? "on:  " : "off: ") + result);
        } finally {
          admin.deleteTopic(topic);
        }
      }
    }
  }

  private String run(Braid braid, String topic, HikariDataSource database, int rate, int workers)
      throws SQLException {
    BatchHandler handler = timed(new PostgresLedger(database));
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(PostgresLedger.CONCURRENCY);
    List<Worker> ledger =
        Stream.generate(() -> braid.batchWorker(topic, "ledger", options, handler))
            .limit(workers)
            .toList();
    CompletableFuture<Void> sale =
        CompletableFuture.runAsync(
            () -> send(braid.producer(topic), saleAt, rate, order -> SELLER));
    send(
        braid.producer(topic),
        System.nanoTime(),
        USUAL_PER_SECOND,
        order -> "merchant-" + order % MERCHANTS);
    sale.join();
    ClusterView view = braid.admin().cluster();
    int lanes = view.openLanes(view.topic(topic).orElseThrow().id()).size();
    if (failed.sum() > 0) {
      throw new IllegalStateException(failed + " sends failed");
    }
    while (query(database, "SELECT '', count(*) FROM entries").get("") < sent.sum()) {
      LockSupport.parkNanos(SECOND / 2);
    }
    double drainSeconds = (double) (System.nanoTime() - endAt) / SECOND;
    ledger.forEach(Worker::close);
    if (!query(database, "SELECT merchant, cents FROM balances").equals(owed)) {
      throw new IllegalStateException("a balance is wrong");
    }
    Histogram all = new Histogram(2);
    latencies.forEach(all::add);
    return String.format(
        "%,d of the sale's %,d a second booked, on %d lanes, and all %.1f s after its end; others'"
            + " p99 %.1f ms, in their worst second %.1f ms; balances exact",
        bookedOfSale.sum() / SALE_SECONDS,
        rate,
        lanes,
        drainSeconds,
        p99Millis(all),
        latencies.stream().mapToDouble(Sale::p99Millis).max().orElseThrow());
  }

  /**
   * Sends on a fixed schedule until the sale ends. An event carries the time at which it was due.
   */
  private void send(
      Producer producer, long startAt, int perSecond, LongFunction<String> merchantOfOrder) {
    try (producer) {
      for (long event = 0, due = startAt;
          due < endAt;
          due = startAt + ++event * SECOND / perSecond) {
        while (System.nanoTime() < due) {
          LockSupport.parkNanos(due - System.nanoTime());
        }
        long order = event / EVENTS_PER_ORDER;
        long cents = 1 + event % 9_973;
        String merchant = merchantOfOrder.apply(order);
        owed.merge(merchant, cents, Long::sum);
        sent.increment();
        var unused =
            producer
                .send(Message.of(merchant, "order-" + order, (cents + " " + due).getBytes(UTF_8)))
                .exceptionally(
                    failure -> {
                      failed.increment();
                      return null;
                    });
      }
    }
  }

  private BatchHandler timed(BatchHandler ledger) {
    return batch -> {
      ledger.handle(batch);
      long now = System.nanoTime();
      for (Delivery event : batch) {
        if (event.message().key().equals(SELLER)) {
          bookedOfSale.add(now < endAt ? 1 : 0);
        } else {
          long due = Long.parseLong(new String(event.message().value(), UTF_8).split(" ", 2)[1]);
          if (due >= saleAt) {
            latencies.get((int) ((due - saleAt) / SECOND)).recordValue((now - due) / 1_000);
          }
        }
      }
    };
  }

  private static double p99Millis(Histogram micros) {
    return micros.getValueAtPercentile(99) / 1e3;
  }

  private static Map<String, Long> query(HikariDataSource database, String sql)
      throws SQLException {
    Map<String, Long> values = new HashMap<>();
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.put(rows.getString(1), rows.getLong(2));
      }
    }
    return values;
  }
}
