import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** The clients of edges.py. Each prints what it sends and gets back. */
public class Edges {
  static volatile boolean calm;
  static final Random r = new Random();
  static final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
  static final Map<String, Long> firstSeen = new ConcurrentHashMap<>();
  static final long origin = System.nanoTime();

  interface Step {
    void run() throws Exception;
  }

  static synchronized void row(Object... fields) {
    StringJoiner line = new StringJoiner("\t").add("" + (System.nanoTime() - origin) / 1000000);
    for (Object it : fields) line.add(String.valueOf(it));
    System.out.println(line);
  }

  static void every(int millis, Step step) {
    new Thread(
            () -> {
              for (; ; )
                try {
                  Thread.sleep(r.nextInt(2 * millis + 1));
                  step.run();
                } catch (Exception e) {
                  row("E", e);
                }
            })
        .start();
  }

  static int digest(Message m) {
    int sum = Arrays.hashCode(m.value());
    for (var it : m.headers().entrySet())
      sum += it.getKey().hashCode() ^ Arrays.hashCode(it.getValue());
    return sum;
  }

  static CompletableFuture<MessageId> untilSaved(Producer p, CompletableFuture<MessageId> sent) {
    return sent.exceptionallyCompose(
        e -> {
          row("F", e.getMessage());
          return e instanceof SendException it && it.isRetriable()
              ? untilSaved(p, p.resend(it))
              : CompletableFuture.failedFuture(e);
        });
  }

  static Worker worker(Braid braid, String group) {
    int batch = 1 + r.nextInt(20), concurrency = 1 + r.nextInt(6);
    AtomicInteger calls = new AtomicInteger();
    var options =
        WorkerOptions.DEFAULT
            .withMaxBatch(batch)
            .withConcurrency(concurrency)
            .withBufferBytes(r.nextBoolean() ? 200_000 : 8 << 20);
    return braid.asyncBatchWorker(
        "pay",
        group,
        options,
        list -> {
          if (calls.incrementAndGet() > concurrency || list.size() > batch) row("J7");
          RuntimeException failure = null;
          for (Delivery d : list) {
            row("B", group, d.message().key() + "/" + d.message().subKey());
            int kind = Math.floorMod((group + d.id()).hashCode() * 0x9E3779B1 >>> 8, 300);
            if (kind < 2
                && !calm
                && System.nanoTime()
                        - firstSeen.computeIfAbsent(group + d.id(), _ -> System.nanoTime())
                    < 4e9)
              failure =
                  kind == 0 ? new PoisonMessageException("bad") : new IllegalStateException("down");
          }
          var done = new CompletableFuture<Void>();
          var outcome = failure;
          timer.schedule(
              () -> {
                for (Delivery d : list)
                  row(
                      "H",
                      group,
                      d.message().key() + "/" + d.message().subKey(),
                      new String(d.message().headers().get("n")),
                      d.id(),
                      digest(d.message()),
                      d.logTimeMillis(),
                      d.lane(),
                      d.offset(),
                      outcome == null);
                calls.decrementAndGet();
                if (outcome == null) done.complete(null);
                else done.completeExceptionally(outcome);
              },
              r.nextInt(500) == 0 ? 400 : r.nextInt(3),
              TimeUnit.MILLISECONDS);
          return done;
        });
  }

  public static void main(String[] args) throws Exception {
    System.setProperty("braid.log." + Worker.class.getName(), "error");
    Braid braid = Braid.connect(args[0]), sender = Braid.connect(args[0]);
    Admin admin = braid.admin();
    admin.createTopic("pay", 2, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(2)));
    for (String group : List.of("strict", "relaxed", "strict-pass", "relaxed-pass")) {
      admin.ensureGroup("pay", group, GroupSettings.DEFAULT.withStrict(group.startsWith("strict")));
      admin.setDeadLetters("pay", group, "letters", 2);
      admin.passStuck("pay", group, group.endsWith("pass"));
      Worker[] workers = {worker(braid, group), worker(braid, group), worker(braid, group)};
      every(
          2000,
          () -> {
            int i = r.nextInt(3);
            if (workers[i].isStopped()) workers[i] = worker(braid, group);
            else if (calm) return;
            else if (r.nextBoolean()) {
              workers[i].pause();
              Thread.sleep(r.nextInt(800));
              workers[i].resume();
            } else {
              workers[i].close();
              workers[i] = worker(braid, group);
            }
          });
    }
    List<String> subKeys = new ArrayList<>(); // in pairs that share a position
    Map<Long, String> seen = new HashMap<>();
    for (int i = 0; subKeys.size() < 24; i++) {
      String other = seen.put(Position.of("m", "o" + i), "o" + i);
      if (other != null) subKeys.addAll(List.of(other, "o" + i));
    }
    for (int connections : new int[] {1, 32}) {
      Producer p =
          sender.producer(
              "pay",
              ProducerOptions.DEFAULT
                  .withDeadline(Duration.ofMillis(600))
                  .withDirectConnections(connections));
      Map<String, Integer> counts = new HashMap<>();
      every(
          10,
          () -> {
            if (calm) return;
            String sub = subKeys.get(r.nextInt(subKeys.size()));
            int n = counts.merge(sub, 1, Integer::sum);
            byte[] value = new byte[r.nextInt(r.nextInt(200) == 0 ? 500_000 : 200)];
            r.nextBytes(value);
            Message m =
                new Message(
                    "m" + connections,
                    sub,
                    Map.of(
                        "n",
                        ("" + n).getBytes(),
                        "braid.dead-letter.era",
                        new byte[] {1},
                        "",
                        new byte[0]),
                    value);
            row("S", m.key() + "/" + sub, n, digest(m));
            synchronized (p) {
              untilSaved(p, p.send(m)).thenAccept(id -> row("A", m.key() + "/" + sub, n, id));
            }
          });
    }
    for (String topic : List.of("pay", "letters"))
      every(
          topic.equals("pay") ? 1500 : 4000,
          () -> {
            if (calm) return;
            ClusterView view = admin.cluster();
            List<Long> open =
                view.openLanes(view.topic(topic).orElseThrow().id()).stream()
                    .map(LaneInfo::id)
                    .toList();
            int i = r.nextInt(open.size());
            if (i > 0 && r.nextInt(7) < open.size()) admin.mergeLanes(open.subList(i - 1, i + 1));
            else admin.splitLane(open.get(i), 2);
            row("SEAL", topic);
          });
    every(
        700,
        () -> {
          ClusterView view = admin.cluster();
          for (var report : admin.inspect(view))
            for (var lane : report.lanes())
              for (var cursor : lane.cursors()) {
                String group =
                    view.groups().stream()
                        .filter(it -> it.id() == cursor.group())
                        .findAny()
                        .orElseThrow()
                        .name();
                try {
                  for (var it : cursor.parked())
                    if (it.state() == ParkedSubKey.State.PARKED && (calm || r.nextInt(4) == 0)) {
                      admin.releaseSubKey(lane.lane(), cursor.group(), it.id(), 0);
                      row("R", group, it);
                    }
                  for (var it : cursor.stuck())
                    if (r.nextInt(4) == 0) {
                      row("K", group, it.failure().id());
                      admin.skipMessage(lane.lane(), cursor.group(), it.failure().id());
                    } else if (r.nextInt(4) == 0)
                      admin.deadLetterMessage(lane.lane(), cursor.group(), it.failure().id());
                } catch (BraidException e) {
                  row("E", e);
                }
              }
        });
    System.in.read();
    calm = true;
  }
}
