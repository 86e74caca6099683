import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Producers, workers and an operator, which record all that they see. Settings are -D flags. */
public class Storm {
  static final String NAME = System.getProperty("name");
  static final PrintStream OUT =
      new PrintStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
  static final Random R = new Random();
  static Braid braid;

  static long now() {
    return System.nanoTime() / 1000;
  }

  static boolean is(String phase) {
    return Files.exists(Path.of("/run/" + phase));
  }

  static int num(String name, int otherwise) {
    return Integer.getInteger(name, otherwise);
  }

  static void log(Object... words) {
    StringBuilder line = new StringBuilder();
    for (Object it : words) line.append(it).append(' ');
    OUT.println(line);
  }

  static void every(int millis, Runnable step) {
    new Thread(
            () -> {
              while (true) {
                try {
                  Thread.sleep(millis / 2 + R.nextInt(millis));
                  step.run();
                } catch (Exception e) {
                  log("E", now(), e.toString().replace('\n', ' '));
                }
              }
            })
        .start();
  }

  static CompletableFuture<MessageId> untilSaved(Producer p, CompletableFuture<MessageId> sent) {
    return sent.exceptionallyCompose(
        f ->
            f instanceof SendException it && it.isRetriable()
                ? untilSaved(p, p.resend(it))
                : CompletableFuture.failedFuture(f));
  }

  static Worker worker(String group) {
    String name = NAME + "-" + R.nextInt(100000);
    int slow = num("slow", 0);
    return braid.worker(
        "pay",
        group,
        WorkerOptions.DEFAULT.withConcurrency(16).withName(name),
        d -> {
          long began = now();
          String[] v = new String(d.message().value()).split(" ");
          boolean fails = group.contains("pass") && began < Long.parseLong(v[1]);
          if (slow > 0 && group.equals("slow")) Thread.sleep(R.nextInt(20) == 0 ? slow : 5);
          log(
              "D",
              group,
              name,
              d.message().key() + "/" + d.message().subKey(),
              v[0],
              d.id(),
              d.lane(),
              d.offset(),
              began,
              now(),
              fails ? 0 : 1,
              d.logTimeMillis());
          if (fails) throw new PoisonMessageException("bad");
        });
  }

  public static void main(String[] args) throws Exception {
    System.setProperty("braid.log.dev.braid.client.Worker", "error");
    Braid.Builder builder = Braid.builder().seeds(Address.parseAll(args[0])).threads(2);
    if (is("tls")) builder.credentials(Path.of("/run/tls/app"));
    braid = builder.build();
    every(300, OUT::flush);
    String[] groups = System.getProperty("groups").split(",");
    if (NAME.equals("c100")) operate(groups);
    else while (!is("created")) Thread.sleep(100);
    for (String group : groups) {
      Worker[] workers = new Worker[num("workers", 2)];
      every(
          1000,
          () -> {
            for (int i = 0; i < workers.length; i++) {
              if (workers[i] != null && workers[i].isStopped())
                log("X", now(), group, workers[i].stopped());
              if (workers[i] != null && !is("stop") && R.nextInt(100) < num("churn", 0)) {
                workers[i].close();
                workers[i] = null;
              }
              if (workers[i] == null && (!group.contains("late") || is("late")))
                workers[i] = worker(group);
            }
          });
    }
    int count = num("producers", 10);
    int[] directs =
        Arrays.stream(System.getProperty("direct").split(","))
            .mapToInt(Integer::parseInt)
            .toArray();
    Producer[] producers = new Producer[count];
    for (int i = 0; i < count; i++) {
      producers[i] =
          braid.producer(
              "pay",
              ProducerOptions.DEFAULT
                  .withDirectConnections(directs[i % directs.length])
                  .withDeadline(Duration.ofMillis(i % 7 == 6 ? 700 : 60000)));
      if (i % 50 == 49 || i == count - 1) producers[i].ready().handle((a, b) -> a).join();
    }
    NamedProducer named = braid.namedProducer("pay", NAME);
    Files.writeString(Path.of("/run/ready-" + NAME), "");
    while (!is("go")) Thread.sleep(100);
    Map<String, Integer> next = new HashMap<>();
    long began = now(), sent = 0, number = 0;
    AtomicLong open = new AtomicLong();
    for (; !is("stop"); Thread.sleep(5)) {
      for (; sent < (now() - began) * num("rate", 100) / 1000000; sent++) {
        boolean bad = R.nextInt(100) < num("bad", 0), isNamed = !bad && R.nextInt(20) == 0;
        int p =
            bad
                ? R.nextInt(4)
                : count < 100 ? R.nextInt(count) : (int) (count * Math.pow(R.nextDouble(), 4));
        String key = R.nextBoolean() ? "hot" : "m" + R.nextInt(bad ? 1 : 40);
        String sub =
            (bad ? "bad" : "")
                + NAME
                + (isNamed ? "-named-0" : "-d" + directs[p % directs.length] + "-" + p)
                + "-"
                + R.nextInt(3);
        int seq = next.merge(key + "/" + sub, 1, Integer::sum);
        long at = now();
        Message m =
            Message.of(
                key,
                sub,
                (seq
                        + " "
                        + (bad && R.nextInt(12) == 0 ? at + R.nextInt(15000000) : 0)
                        + " "
                        + "x".repeat(num("bytes", 10)))
                    .getBytes());
        open.incrementAndGet();
        synchronized (producers[p]) {
          CompletableFuture<MessageId> f;
          try {
            f = isNamed ? named.send(number++, m).thenApply(it -> it.id()) : producers[p].send(m);
          } catch (SendException e) {
            f = CompletableFuture.failedFuture(e);
          }
          (isNamed ? f : untilSaved(producers[p], f))
              .whenComplete(
                  (id, e) -> {
                    log(e == null ? "S" : "F", key + "/" + sub, seq, at, now(), e == null ? id : e);
                    open.decrementAndGet();
                  });
        }
      }
    }
    every(1000, () -> log("O", NAME, open.get()));
  }

  static void operate(String[] groups) throws Exception {
    Admin admin = braid.admin();
    admin.createTopic("pay", num("lanes", 8), TopicSettings.DEFAULT);
    for (String group : groups) {
      admin.ensureGroup("pay", group, GroupSettings.DEFAULT.withStrict(!group.contains("relaxed")));
      if (group.contains("pass")) admin.passStuck("pay", group, true);
      if (group.contains("dl")) admin.setDeadLetters("pay", group, "dead-" + group, 7);
    }
    Files.writeString(Path.of("/run/created"), "");
    Set<Long> seen = new HashSet<>();
    every(
        num("seal", 1000),
        () -> {
          ClusterView view = admin.cachedCluster();
          for (LaneInfo it : view.lanes())
            if (seen.add(it.id()))
              log(
                  "L",
                  it.id(),
                  it.epoch(),
                  now(),
                  it.parents().toString().replaceAll("[^0-9 ]", ""));
          if (!is("go") || is("stop") || num("seal", 0) == 0) return;
          List<LaneInfo> lanes = view.openLanes(view.topic("pay").orElseThrow().id());
          int i = R.nextInt(lanes.size());
          long hot = Position.of(R.nextBoolean() ? "hot" : "m0", "" + R.nextInt());
          if (R.nextBoolean())
            for (int j = 0; j < lanes.size(); j++) if (lanes.get(j).range().contains(hot)) i = j;
          LaneInfo lane = lanes.get(i);
          List<Long> near =
              lanes.subList(Math.max(0, i - R.nextInt(3)), Math.min(lanes.size(), i + 3)).stream()
                  .filter(it -> it.origin().root().equals(lane.origin().root()))
                  .map(LaneInfo::id)
                  .toList();
          if (near.size() > 1 && R.nextInt(num("lanes", 8) * 4) < lanes.size())
            admin.mergeLanes(near);
          else admin.splitLane(lane.id(), 2 + R.nextInt(3));
        });
    if (num("bad", 0) > 0)
      every(
          2500,
          () -> {
            for (NodeReport node : admin.inspect(admin.cachedCluster()))
              for (var lane : node.lanes())
                for (var cursor : lane.cursors())
                  for (var parked : cursor.parked())
                    if (is("stop") || R.nextInt(3) == 0)
                      Thread.startVirtualThread(
                          () -> {
                            try {
                              admin.releaseSubKey(lane.lane(), cursor.group(), parked.id(), 0);
                              log("R", now(), lane.lane(), cursor.group(), parked);
                            } catch (BraidException e) {
                              log("E", now(), e);
                            }
                          });
          });
  }
}
