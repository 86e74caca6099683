package trial;

import static trial.Cluster.PARTITIONS;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.utils.Utils;

/**
 * One open-loop run on a fresh topic with fresh clients. All times are nanoseconds since its start.
 */
final class Run {
  private static final int MERCHANTS = 600, HOT = 0, NEIGHBOUR = 1, OTHER = 2;
  private static final String[] GROUPS = {"hot", "neighbours", "others"};
  private static final long SECOND = 1_000_000_000, CONSUMER_COST = 20_000;
  private static final byte[][] KEYS =
      IntStream.rangeClosed(0, MERCHANTS)
          .mapToObj(m -> (m == MERCHANTS ? "brightmarrow" : "merchant-" + m).getBytes())
          .toArray(byte[][]::new);
  private static final double[] ZIPF = new double[MERCHANTS];

  static {
    for (int m = 0; m < MERCHANTS; m++) ZIPF[m] = (m == 0 ? 0 : ZIPF[m - 1]) + 1.0 / (m + 1);
  }

  private final Cluster cluster;
  private final Options options;
  private final String topic = "t" + System.nanoTime();
  private final int settle, seconds, rate;
  private final boolean flash, salt;
  private final int[] groupOf = new int[MERCHANTS + 1];
  private final Windows[] ack = new Windows[3], delivery = new Windows[3];
  private final Windows lag;
  private final LongAdder sent = new LongAdder(), errors = new LongAdder();
  private final AtomicLongArray lastAck = new AtomicLongArray(PARTITIONS),
      longestGap = new AtomicLongArray(PARTITIONS);
  private final List<KafkaProducer<byte[], byte[]>> producers =
      Collections.synchronizedList(new ArrayList<>());
  private final boolean faulty;
  private volatile long start;
  private volatile boolean stopped;

  Run(Cluster cluster, Options options) {
    this.cluster = cluster;
    this.options = options;
    settle = options.number("settle", 2);
    seconds = settle + options.number("seconds", 10);
    rate = options.number("rate", 15_000);
    flash = options.has("flash");
    salt = options.has("salt");
    faulty = options.has("kill") || options.has("stop");
    for (int m = 0; m <= MERCHANTS; m++) {
      boolean shares = flash && partition(KEYS[m]) == partition(KEYS[MERCHANTS]);
      groupOf[m] = m == MERCHANTS ? HOT : shares ? NEIGHBOUR : OTHER;
    }
    for (int g = 0; g < 3; g++) {
      ack[g] = new Windows(seconds);
      delivery[g] = new Windows(seconds);
    }
    lag = new Windows(seconds);
  }

  /** Returns whether everything was delivered with p99 under 50 ms. */
  boolean execute(Runnable afterAcks) throws Exception {
    cluster.createTopic(topic, options.has("fsync"), options.has("warm"));
    join(spawn(options.number("producers", 200), i -> producers.add(producer())));
    var ready = new java.util.concurrent.CountDownLatch(PARTITIONS);
    List<Thread> consumers = spawn(PARTITIONS, p -> consume(p, ready));
    ready.await();
    int victim =
        faulty
            ? (cluster.admin.describeMetadataQuorum().quorumInfo().get().leaderId() + 1) % 3
            : -1;
    start = System.nanoTime();
    int threads = Math.min(4, producers.size());
    List<Thread> generators = spawn(threads, t -> generate(t, threads));

    sleepUntil(settle * SECOND);
    double brokerCpu = -cluster.cpuSeconds(), ownCpu = -Main.cpuSeconds(ProcessHandle.current());
    if (faulty) injectFault(victim);
    sleepUntil(seconds * SECOND);
    brokerCpu += cluster.cpuSeconds();
    ownCpu += Main.cpuSeconds(ProcessHandle.current());
    long deadline = now() + options.number("drain", 2) * SECOND;
    for (Thread t : generators) t.join(Duration.ofNanos(deadline - now()));
    while (count(ack) + errors.sum() < sent.sum() && now() < deadline) Thread.sleep(10);
    afterAcks.run();
    while (count(delivery) < count(ack) && now() < deadline) Thread.sleep(10);
    boolean complete =
        generators.stream().noneMatch(Thread::isAlive) && count(delivery) == sent.sum();

    int measured = seconds - settle;
    System.out.printf(
        "== %s%n  sent %d acked %d delivered %d errors %d complete %b; %.1f records/request%n",
        options,
        sent.sum(),
        count(ack),
        count(delivery),
        errors.sum(),
        complete,
        metric("record-send-total") / metric("request-total"));
    System.out.printf(
        "  brokers %.2f cores, %.1f CPU s per million; clients %.2f cores%n  generator lag %s%n",
        brokerCpu / measured,
        brokerCpu * 1e6 / lag.sum(settle, seconds).getTotalCount(),
        ownCpu / measured,
        lag.describe(settle));
    for (int g = flash ? HOT : OTHER; g < 3; g++) {
      int group = g;
      System.out.printf(
          "  %s (%d merchants, %d messages)%n    ack      %s%n    delivery %s%n",
          GROUPS[g],
          Arrays.stream(groupOf).filter(x -> x == group).count(),
          ack[g].count(),
          ack[g].describe(settle),
          delivery[g].describe(settle));
    }
    if (faulty) {
      System.out.println("  longest gap between acks, ms; victim led: " + gaps(victim, true));
      System.out.println("  longest gap between acks, ms; victim followed: " + gaps(victim, false));
    }
    stopped = true;
    join(spawn(producers.size(), i -> producers.get(i).close(Duration.ZERO)));
    join(generators);
    join(consumers);
    if (!options.has("kill")) cluster.deleteTopic(topic);
    return complete && delivery[OTHER].ms(settle, 99) < 50;
  }

  private void injectFault(int victim) throws Exception {
    String pid = Long.toString(cluster.brokers[victim].pid());
    Main.exec("bash", "-c", (options.has("kill") ? "kill -KILL " : "kill -STOP ") + pid);
    if (options.has("kill")) return;
    Thread.sleep(12_000);
    Main.exec("bash", "-c", "kill -CONT " + pid);
  }

  private List<Long> gaps(int victim, boolean led) {
    return IntStream.range(0, PARTITIONS)
        .filter(p -> (p % 3 == victim) == led)
        .mapToObj(p -> longestGap.get(p) / 1_000_000)
        .toList();
  }

  private KafkaProducer<byte[], byte[]> producer() {
    Map<String, Object> config = clientConfig();
    config.putAll(
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            true,
            "linger.ms",
            options.number("linger", 0),
            "max.in.flight.requests.per.connection",
            options.number("inflight", 1),
            "batch.size",
            options.number("batch", 256) * 1024,
            "max.request.size",
            8 << 20,
            "buffer.memory",
            (long) options.number("buffer", 64) << 20));
    var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    producer.partitionsFor(topic);
    return producer;
  }

  private static Map<String, Object> clientConfig() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            Cluster.BOOTSTRAP,
            "enable.metrics.push",
            false,
            "metric.reporters",
            "",
            "send.buffer.bytes",
            -1,
            "receive.buffer.bytes",
            -1));
  }

  /** 400 msg/s until one second into the measurement, then a 3 s ramp to 250,000. */
  private double hotRate(double time) {
    return flash ? 400 + 249_600 * Math.clamp((time / SECOND - settle - 1) / 3, 0, 1) : 0;
  }

  private void generate(int thread, int threads) {
    var random = new SplittableRandom();
    byte[] value = new byte[256];
    random.nextBytes(value);
    ByteBuffer header = ByteBuffer.wrap(value);
    for (double due = 0; due < seconds * SECOND && !stopped; ) {
      long intended = (long) due;
      while (now() < intended) LockSupport.parkNanos(1_000_000);
      double total = rate + hotRate(due);
      int merchant = random.nextDouble(total) >= rate ? MERCHANTS : zipf(random);
      int group = groupOf[merchant];
      byte[] key = KEYS[merchant];
      if (salt)
        key = ByteBuffer.allocate(key.length + 8).put(key).putLong(random.nextLong()).array();
      header.putLong(0, intended).put(8, (byte) group);
      int producer = thread + threads * random.nextInt(producers.size() / threads);
      try {
        producers
            .get(producer)
            .send(
                new ProducerRecord<>(topic, key, value),
                (saved, error) -> {
                  if (error != null) errors.increment();
                  else acked(thread, group, saved.partition(), intended);
                });
      } catch (RuntimeException e) {
        if (!stopped) throw e;
      }
      sent.increment();
      lag.record(thread, intended, now());
      due += random.nextExponential() * SECOND * threads / total;
    }
  }

  private void acked(int stripe, int group, int partition, long intended) {
    long now = now();
    ack[group].record(stripe, intended, now);
    if (faulty)
      longestGap.accumulateAndGet(partition, now - lastAck.getAndSet(partition, now), Math::max);
  }

  /**
   * In a flash sale each message takes CONSUMER_COST on a virtual clock, which the thread sleeps to
   * follow.
   */
  private void consume(int partition, java.util.concurrent.CountDownLatch ready) {
    Map<String, Object> config = clientConfig();
    config.put("max.partition.fetch.bytes", 4 << 20);
    var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    var assigned = new TopicPartition(topic, partition);
    consumer.assign(List.of(assigned));
    consumer.seekToBeginning(List.of(assigned));
    consumer.position(assigned);
    ready.countDown();
    long busyUntil = 0;
    while (!stopped) {
      var records = consumer.poll(Duration.ofMillis(100));
      long now = now();
      for (var record : records) {
        busyUntil = flash ? Math.max(busyUntil, now) + CONSUMER_COST : now;
        delivery[record.value()[8]].record(
            partition, ByteBuffer.wrap(record.value()).getLong(), busyUntil);
      }
      if (flash && !records.isEmpty()) sleepUntil(busyUntil - 5_000_000);
    }
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private double metric(String name) {
    return producers.stream()
        .flatMap(p -> p.metrics().values().stream())
        .filter(
            m ->
                m.metricName().name().equals(name)
                    && m.metricName().group().equals("producer-metrics"))
        .mapToDouble(m -> (Double) m.metricValue())
        .sum();
  }

  private static int zipf(SplittableRandom random) {
    int i = Arrays.binarySearch(ZIPF, random.nextDouble(ZIPF[MERCHANTS - 1]));
    return i < 0 ? -i - 1 : i;
  }

  private static int partition(byte[] key) {
    return Utils.toPositive(Utils.murmur2(key)) % PARTITIONS;
  }

  private static long count(Windows[] groups) {
    return Arrays.stream(groups).mapToLong(Windows::count).sum();
  }

  private long now() {
    return System.nanoTime() - start;
  }

  private void sleepUntil(long time) {
    for (long left; (left = time - now()) > 0; ) LockSupport.parkNanos(left);
  }

  private static List<Thread> spawn(int n, IntConsumer task) {
    return IntStream.range(0, n)
        .mapToObj(i -> Thread.ofPlatform().daemon().start(() -> task.accept(i)))
        .toList();
  }

  private static void join(List<Thread> threads) throws InterruptedException {
    for (Thread t : threads) t.join();
  }
}
