import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/** The clients of the scripts beside it: MODE NAME=VALUE... Each prints a JSON line a second. */
public class Load {
  static final Map<String, String> given = new HashMap<>();
  static final String[] STEPS = {"created", "authorized", "captured", "settled"};
  static final String[] MONEY = {"USD", "USD", "USD", "EUR", "EUR", "GBP", "CAD", "JPY"};
  static final String[] LANDS = {"US", "US", "US", "DE", "FR", "GB", "CA", "JP"};
  static final String[] CARDS = {"visa", "visa", "mastercard", "amex"};
  static final HexFormat HEX = HexFormat.of();
  static volatile boolean stopping;

  static long number(String name, long otherwise) {
    return given.containsKey(name) ? Long.parseLong(given.get(name)) : otherwise;
  }

  static String topic() {
    return given.getOrDefault("topic", "payments");
  }

  static long mix(long x) {
    x = (x + 0x9e3779b97f4a7c15L) * 0xbf58476d1ce4e5b9L;
    x = (x ^ x >>> 29) * 0x94d049bb133111ebL;
    return x ^ x >>> 32;
  }

  /** An order has four events, 64 messages apart. */
  static long orderOf(long n) {
    return n / 256 * 64 + n % 64;
  }

  static Message event(long n, long salt, boolean hot, Map<String, byte[]> headers) {
    long order = mix(orderOf(n) + (salt << 40)), more = mix(order);
    var random = ThreadLocalRandom.current();
    String key = hot ? "brightmarrow" : "merchant-" + Long.remainderUnsigned(more, 60_000);
    String subKey = "ord_" + HEX.toHexDigits(order);
    int land = (int) (more >>> 20 & 7);
    String json =
        "{\"event_id\":\""
            + new UUID(random.nextLong(), random.nextLong())
            + "\",\"type\":\"payment."
            + STEPS[(int) (n % 256 / 64)]
            + "\",\"merchant_id\":\""
            + key
            + "\",\"order_id\":\""
            + subKey
            + "\",\"customer_id\":\"cus_"
            + HEX.toHexDigits(mix(more)).substring(4)
            + "\",\"amount\":"
            + (99 + (more >>> 24 & 0x7fff))
            + ",\"currency\":\""
            + MONEY[land]
            + "\",\"card\":{\"brand\":\""
            + CARDS[(int) (more >>> 40 & 3)]
            + "\",\"last4\":\""
            + (1000 + (more >>> 44) % 9000)
            + "\",\"country\":\""
            + LANDS[land]
            + "\"},\"at\":\""
            + Instant.ofEpochMilli(System.currentTimeMillis())
            + "\"}";
    return new Message(key, subKey, headers, json.getBytes(StandardCharsets.ISO_8859_1));
  }

  static class Times {
    private int[] micros = new int[1024];
    private int count;

    synchronized void add(long nanos) {
      if (count == micros.length) micros = Arrays.copyOf(micros, 2 * count);
      micros[count++] = (int) Math.min(Integer.MAX_VALUE, nanos / 1000);
    }

    /** Count, median, p99 and longest, in ms. */
    String take() {
      int[] all;
      synchronized (this) {
        all = Arrays.copyOf(micros, count);
        count = 0;
      }
      if (all.length == 0) return "[0,0,0,0]";
      Arrays.sort(all);
      return "[%d,%.1f,%.1f,%.1f]"
          .formatted(
              all.length,
              all[all.length / 2] / 1e3,
              all[(int) (all.length * 0.99)] / 1e3,
              all[all.length - 1] / 1e3);
    }
  }

  static void everySecond(java.util.function.Supplier<String> fields) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(
                    (1000 - System.currentTimeMillis() % 1000) * 1_000_000 + 500_000);
                System.out.println(
                    "{\"t\":" + System.currentTimeMillis() / 1000 + "," + fields.get() + "}");
              }
            });
  }

  public static void main(String[] args) throws Exception {
    for (int i = 1; i < args.length; i++)
      given.put(args[i].split("=")[0], args[i].split("=", 2)[1]);
    var builder =
        Braid.builder()
            .seeds(Address.parseAll(given.get("seeds")))
            .threads((int) number("threads", 1));
    if (given.containsKey("credentials")) builder.credentials(Path.of(given.get("credentials")));
    Braid braid = builder.build();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                System.in.read();
              } catch (java.io.IOException ignored) {
              }
              stopping = true;
            });
    switch (args[0]) {
      case "fill" -> fill(braid);
      case "read" -> read(braid);
      case "load" -> load(braid);
      case "crowd" -> crowd(braid);
      case "age" -> age(braid);
      default -> throw new IllegalArgumentException(args[0]);
    }
    System.out.flush();
    Runtime.getRuntime().halt(0);
  }

  static void fill(Braid braid) throws Exception {
    long from = number("from", 0),
        count = number("count", 0),
        bytes = 0,
        keyed = 0,
        began = System.nanoTime();
    var saved = new AtomicLong();
    var failed = new AtomicLong();
    var room = new Semaphore((int) number("window", 8192));
    Producer producer = braid.producer(topic());
    everySecond(() -> "\"saved\":" + saved + ",\"failed\":" + failed);
    for (long n = from; n < from + count && !stopping; n++) {
      Message message = event(n, 0, false, Map.of());
      if (given.containsKey("pad")) {
        byte[] value = Arrays.copyOf(message.value(), (int) number("pad", 0));
        ThreadLocalRandom.current().nextBytes(value);
        message = new Message(message.key(), message.subKey(), Map.of(), value);
      }
      bytes += message.value().length;
      keyed += message.key().length() + message.subKey().length();
      room.acquire();
      producer
          .send(message)
          .whenComplete(
              (id, failure) -> {
                (failure == null ? saved : failed).incrementAndGet();
                room.release();
              });
    }
    producer.flush();
    Message sample = event(from + count / 2, 0, false, Map.of());
    System.out.printf(
        "{\"end\":1,\"saved\":%s,\"failed\":%s,\"bytes\":%d,\"key_bytes\":%d,\"seconds\":%.1f,\"key\":\"%s\",\"sub_key\":\"%s\"}%n",
        saved,
        failed,
        bytes,
        keyed,
        (System.nanoTime() - began) / 1e9,
        sample.key(),
        sample.subKey());
  }

  static void read(Braid braid) throws Exception {
    long began = System.nanoTime(), count = number("count", 0);
    var handled = new AtomicLong();
    var first = new AtomicLong();
    Set<MessageId> ids = given.containsKey("distinct") ? ConcurrentHashMap.newKeySet() : null;
    for (int i = 0; i < number("workers", 1); i++) {
      braid.batchWorker(
          topic(),
          given.get("group"),
          WorkerOptions.DEFAULT,
          batch -> {
            long fresh =
                ids == null ? batch.size() : batch.stream().filter(it -> ids.add(it.id())).count();
            if (handled.getAndAdd(fresh) == 0) first.set(System.nanoTime() - began);
          });
    }
    everySecond(() -> "\"handled\":" + handled);
    while (handled.get() < count
        && !stopping
        && System.nanoTime() - began < number("seconds", 9999) * 1e9) Thread.sleep(20);
    System.out.printf(
        "{\"end\":1,\"handled\":%s,\"first\":%.2f,\"seconds\":%.1f}%n",
        handled, first.get() / 1e9, (System.nanoTime() - began) / 1e9);
  }

  /** A steady rate over 60,000 keys, and sales of one more. Times run from when a send was due. */
  static void load(Braid braid) throws Exception {
    long rate = number("rate", 1000),
        sale = number("sale", 0),
        every = number("every", 120),
        lasts = number("lasts", 30);
    long salt = 1 + ThreadLocalRandom.current().nextInt(1 << 20) * 2L;
    Times[] acks = {new Times(), new Times()}, deliveries = {new Times(), new Times()};
    BitSet[] seen = {new BitSet(), new BitSet()};
    AtomicLong failed = new AtomicLong(),
        acked = new AtomicLong(),
        handled = new AtomicLong(),
        again = new AtomicLong(),
        disorder = new AtomicLong();
    var options =
        WorkerOptions.DEFAULT.withGroup(GroupSettings.DEFAULT.withAge(Duration.ofSeconds(1)));
    for (int i = 0; i < number("workers", 2); i++) {
      braid.batchWorker(
          topic(),
          given.getOrDefault("group", "ledger"),
          options,
          batch -> {
            long now = System.nanoTime();
            for (Delivery delivery : batch) {
              if (delivery.message().headers().isEmpty()) continue;
              var mark = java.nio.ByteBuffer.wrap(delivery.message().headers().get("m"));
              int hot = mark.getInt() - (int) salt, n = mark.getInt();
              if (hot != 0 && hot != 1) continue;
              synchronized (seen) {
                if (seen[hot].get(n)) {
                  again.incrementAndGet();
                  continue;
                }
                if (n % 256 >= 64 && !seen[hot].get(n - 64)) disorder.incrementAndGet();
                seen[hot].set(n);
              }
              handled.incrementAndGet();
              deliveries[hot].add(now - mark.getLong());
            }
          });
    }
    var producers = new Producer[(int) number("producers", 16)];
    Arrays.setAll(producers, _ -> braid.producer(topic()));
    for (Producer producer : producers) producer.ready().join();
    Thread.sleep(2000);
    var sent = new AtomicLongArray(2);
    everySecond(
        () ->
            "\"ack\":"
                + acks[0].take()
                + ",\"delivery\":"
                + deliveries[0].take()
                + ",\"hot_ack\":"
                + acks[1].take()
                + ",\"hot_delivery\":"
                + deliveries[1].take()
                + ",\"waiting\":"
                + (sent.get(0) + sent.get(1) - acked.get() - failed.get())
                + ",\"unhandled\":"
                + (acked.get() - handled.get())
                + ",\"failed\":"
                + failed
                + ",\"again\":"
                + again
                + ",\"disorder\":"
                + disorder);
    long began = System.nanoTime();
    double[] owed = new double[2];
    for (long tick = 0; !stopping; tick += 2) {
      long due = began + tick * 1_000_000;
      LockSupport.parkNanos(due - System.nanoTime());
      double into = tick / 1e3 % every - 20;
      owed[0] += rate / 500.0;
      owed[1] += into > 0 && into < lasts ? sale * Math.min(1, into / 3) / 500 : 0;
      for (int kind = 0; kind < 2; kind++) {
        for (int hot = kind; owed[hot] >= 1; owed[hot]--) {
          long n = sent.getAndIncrement(hot);
          byte[] mark =
              java.nio.ByteBuffer.allocate(16)
                  .putInt((int) salt + hot)
                  .putInt((int) n)
                  .putLong(due)
                  .array();
          try {
            producers[(int) (orderOf(n) % producers.length)]
                .send(event(n, salt + hot, hot == 1, Map.of("m", mark)))
                .whenComplete(
                    (id, failure) -> {
                      (failure == null ? acked : failed).incrementAndGet();
                      acks[hot].add(System.nanoTime() - due);
                    });
          } catch (SendException refused) {
            failed.incrementAndGet();
          }
        }
      }
    }
    long all = sent.get(0) + sent.get(1);
    for (int i = 0; i < 300 && number("workers", 2) > 0 && handled.get() < all; i++)
      Thread.sleep(100);
    System.out.printf(
        "{\"end\":1,\"sent\":%d,\"acked\":%s,\"handled\":%s,\"failed\":%s,\"again\":%s,\"disorder\":%s}%n",
        all, acked, handled, failed, again, disorder);
  }

  /**
   * Leaves the lineage of many sales: in each round, every starting lane is split in 12 and merged
   * again.
   */
  static void age(Braid braid) throws Exception {
    Admin admin = braid.admin();
    int topic = admin.cluster().topic(topic()).orElseThrow().id();
    var pool = Executors.newCachedThreadPool();
    var refused = new AtomicLong();
    long began = System.nanoTime();
    ClusterView view = admin.cluster();
    for (boolean whole = false;
        !stopping && !(whole && view.lanes().size() >= number("lanes", 0)); ) {
      var families = new HashMap<Range, List<Long>>();
      view.openLanes(topic)
          .forEach(
              it ->
                  families
                      .computeIfAbsent(it.origin().root(), _ -> new ArrayList<>())
                      .add(it.id()));
      boolean enough = view.lanes().size() >= number("lanes", 0);
      pool.invokeAll(
          families.values().stream()
              .map(
                  ids ->
                      Executors.callable(
                          () -> {
                            try {
                              if (ids.size() > 1) admin.mergeLanes(ids);
                              else if (!enough) admin.splitLane(ids.getFirst(), 12);
                            } catch (BraidException e) {
                              if (refused.getAndIncrement() % 50 == 0) System.err.println(e);
                            }
                          }))
              .toList());
      Thread.sleep(100);
      view = admin.cluster();
      whole = view.openLanes(topic).size() == families.size();
      System.out.println(
          "{\"t\":"
              + System.currentTimeMillis() / 1000
              + ",\"lanes\":"
              + view.lanes().size()
              + ",\"refused\":"
              + refused
              + "}");
    }
    System.out.printf(
        "{\"end\":1,\"lanes\":%d,\"seals\":%d,\"refused\":%s,\"seconds\":%.1f}%n",
        view.lanes().size(), view.seals().size(), refused, (System.nanoTime() - began) / 1e9);
  }

  /** Many producers, which start at a given pace, and then send in turn. */
  static void crowd(Braid braid) throws Exception {
    int count = (int) number("producers", 1000);
    long pace = number("pace", 200),
        rate = number("rate", 100),
        salt = ThreadLocalRandom.current().nextInt(1 << 20);
    var options = ProducerOptions.DEFAULT.withDirectConnections((int) number("connections", 32));
    var producers = new CopyOnWriteArrayList<Producer>();
    AtomicLong ready = new AtomicLong(), failed = new AtomicLong(), waiting = new AtomicLong();
    var acks = new Times();
    everySecond(
        () ->
            "\"ack\":"
                + acks.take()
                + ",\"ready\":"
                + ready
                + ",\"waiting\":"
                + waiting
                + ",\"failed\":"
                + failed);
    long began = System.nanoTime(), n = 0;
    double owed = 0;
    for (long tick = 0; !stopping; tick += 10) {
      long due = began + tick * 1_000_000;
      LockSupport.parkNanos(due - System.nanoTime());
      while (producers.size() < Math.min(count, tick * pace / 1000)) {
        Producer producer = braid.producer(topic(), options);
        producer.ready().thenRun(ready::incrementAndGet);
        producers.add(producer);
      }
      for (owed += rate / 100.0 * producers.size() / count; owed >= 1; owed--) {
        waiting.incrementAndGet();
        try {
          producers
              .get(ThreadLocalRandom.current().nextInt(producers.size()))
              .send(
                  event(
                      256 * n++ + 64 * ThreadLocalRandom.current().nextInt(4),
                      salt,
                      false,
                      Map.of()))
              .whenComplete(
                  (id, failure) -> {
                    waiting.decrementAndGet();
                    if (failure != null && failed.getAndIncrement() % 1000 == 0)
                      System.err.println(failure);
                    acks.add(System.nanoTime() - due);
                  });
        } catch (SendException refused) {
          waiting.decrementAndGet();
          failed.incrementAndGet();
        }
      }
    }
  }
}
