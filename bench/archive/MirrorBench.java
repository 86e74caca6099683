import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The measurements of journal/mirror.md: a sale, a switch in the sale, and the way back at a tenth
 * of its rate. From a checkout, as root:
 *
 * <pre>./braid java bench/archive/MirrorBench.java NODES RATE LANE_LIMIT COPIERS [faults]</pre>
 */
final class MirrorBench {
  private static final String TOPIC = "payments";
  private static final String ROUND_TRIP_MILLIS = "70";
  private static final int SALE_SECONDS = 16;

  private record Site(LocalCluster cluster, Braid braid) {
    String seeds() {
      return cluster.seeds().stream().map(Address::toString).collect(Collectors.joining(","));
    }
  }

  private final long[] acked;
  private final long[] ids;
  private final byte[] handled;
  private volatile int rate;
  private volatile int sent;

  private MirrorBench(int saleRate) {
    acked = new long[saleRate * 90];
    ids = new long[acked.length];
    handled = new byte[acked.length];
    rate = saleRate / 10;
  }

  public static void main(String[] words) throws Exception {
    ArchiveBench.endChildrenAtExit();
    Path folder = Files.createTempDirectory(Files.createDirectories(Path.of(".braid")), "mirror");
    Launch launch = Launch.DEFAULT.withSettings(Map.of("lane-messages-per-second", words[2]));
    List<Site> sites =
        Stream.of("east", "west")
            .map(it -> LocalCluster.found(folder.resolve(it), Integer.parseInt(words[0]), launch))
            .map(it -> new Site(it, Braid.builder().seeds(it.seeds()).threads(4).build()))
            .toList();
    int status = 1;
    try {
      new MirrorBench(Integer.parseInt(words[1]))
          .run(sites.getFirst(), sites.getLast(), Integer.parseInt(words[3]), words.length > 4);
      status = 0;
    } catch (RuntimeException e) {
      e.printStackTrace();
    }
    sites.forEach(it -> it.cluster.delete());
    System.exit(status);
  }

  private void run(Site east, Site west, int count, boolean faults) throws Exception {
    east.braid.admin().createTopic(TOPIC, 40, TopicSettings.DEFAULT);
    Thread load = Thread.ofPlatform().start(() -> trade(List.of(east, west, east)));
    List<Process> copiers = startCopiers(east, west, count);
    Thread.sleep(30_000);
    long saleMillis = System.currentTimeMillis();
    int before = sent;
    rate *= 10;
    if (faults) {
      ArchiveBench.fail(copiers.stream().flatMap(Process::children).toList());
    }
    Thread.sleep(saleMillis + 1_000 * SALE_SECONDS - System.currentTimeMillis());
    int after = sent;
    System.out.println("the sale sent " + (after - before) / SALE_SECONDS + " a second");
    switchOver(east, west);
    rate /= 10;
    System.out.println("splits: " + splitsAt(east) + " at East, " + splitsAt(west) + " at West");
    startCopiers(west, east, count);
    Thread.sleep(15_000);
    switchOver(west, east);
    Thread.sleep(3_000);
    rate = 0;
    load.join();

    Map<Long, Long> worst = new ConcurrentSkipListMap<>();
    ArchiveBench.consume(
        west.seeds(),
        west.braid.admin().cluster().topics().getFirst().name(),
        "lag",
        it -> {
          int n = ArchiveBench.numberOf(it);
          if (before <= n && n < after) {
            worst.merge(acked[n] / 1_000, it.timeMillis() - acked[n], Math::max);
          }
        });
    System.out.println("behind in each second of the sale, ms: " + worst.values());
    check(east);
  }

  private static long splitsAt(Site site) {
    return site.braid.admin().cluster().seals().stream()
        .filter(it -> it.kind() == Seal.Kind.SPLIT)
        .count();
  }

  /** Uses each site until it refuses a send, and then sends the next all that is not saved. */
  private void trade(List<Site> sites) {
    long lastAck = 0;
    for (Site site : sites) {
      while (site.braid.admin().cachedCluster().topic(TOPIC).isEmpty()) {
        sleep(20);
      }
      for (int i = 0; i < 8; i++) {
        site.braid.worker(TOPIC, "ledger", it -> handled[ArchiveBench.numberOf(it)]++);
      }
      sendUntilRefused(site);
      long since = lastAck;
      var here = Arrays.stream(acked, 0, sent).filter(it -> it > since).summaryStatistics();
      if (since > 0) {
        System.out.println("no write was acknowledged for " + (here.getMin() - since) + " ms");
      }
      lastAck = here.getMax();
    }
  }

  private void sendUntilRefused(Site site) {
    var options = ProducerOptions.DEFAULT.withDeadline(Duration.ofMinutes(1));
    List<Producer> producers =
        Stream.generate(() -> site.braid.producer(TOPIC, options)).limit(8).toList();
    AtomicBoolean refused = new AtomicBoolean();
    double due = System.currentTimeMillis();
    for (int i = 0, now = rate; now > 0 && !refused.get() && i < acked.length; i++, now = rate) {
      int n = i;
      if (acked[n] == 0) {
        due += 1e3 / now;
        sleep((long) due - System.currentTimeMillis());
        sent = Math.max(sent, n + 1);
        try {
          producers
              .get(ArchiveBench.orderOf(n) % producers.size())
              .send(ArchiveBench.message(n, 256))
              .whenComplete(
                  (id, failure) -> {
                    if (failure != null) {
                      refused.set(true);
                    } else {
                      ids[n] = id.fingerprint();
                      acked[n] = System.currentTimeMillis();
                    }
                  });
        } catch (SendException e) {
          refused.set(true);
        }
      }
    }
    for (Producer producer : producers) {
      try {
        producer.close();
      } catch (SendException e) {
        refused.set(true);
      }
    }
  }

  private void check(Site site) throws Exception {
    boolean[] kept = new boolean[sent];
    AtomicLong wrong = new AtomicLong();
    ArchiveBench.consume(site.seeds(), TOPIC, "check", ArchiveBench.checker(ids, kept, wrong));
    ArchiveBench.consume(site.seeds(), TOPIC, "ledger", it -> handled[ArchiveBench.numberOf(it)]++);
    System.out.printf(
        "sent %d; lost %d; gaps, repeats or other IDs %d; ledger skipped %d, repeated %d%n",
        sent,
        IntStream.range(0, sent).filter(n -> !kept[n]).count(),
        wrong.get(),
        IntStream.range(0, sent).filter(n -> handled[n] == 0).count(),
        IntStream.range(0, sent).filter(n -> handled[n] > 1).count());
  }

  private static List<Process> startCopiers(Site from, Site to, int count) throws Exception {
    List<Process> copiers = new ArrayList<>();
    while (copiers.size() < count) {
      copiers.add(start("run", from, to));
    }
    return copiers;
  }

  private static void switchOver(Site from, Site to) throws Exception {
    if (start("switch", from, to).waitFor() != 0) {
      throw new IllegalStateException("the switch failed");
    }
  }

  /** At the standby's site. */
  private static Process start(String command, Site from, Site to) throws Exception {
    String line = "bench/archive/far.py %s %s %s ./braid mirror %s %s --from %2$s --to %3$s";
    var builder =
        new ProcessBuilder(
            line.formatted(ROUND_TRIP_MILLIS, from.seeds(), to.seeds(), command, TOPIC).split(" "));
    builder.environment().remove("JAVA_OPTS");
    return builder.inheritIO().start();
  }

  private static void sleep(long millis) {
    if (millis > 0) {
      LockSupport.parkNanos(millis * 1_000_000);
    }
  }
}
