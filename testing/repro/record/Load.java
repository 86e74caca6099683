import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.cli.command.Commands;
import dev.braid.client.*;
import dev.braid.history.*;
import dev.braid.protocol.model.*;
import dev.braid.view.*;
import java.io.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.regex.*;

/** The clients of mix.py. Arguments: ROLE SEEDS ORIGIN FOLDER SEED. judge.py describes the rows. */
public class Load {
  static String role, seeds, dir;
  static long origin, seed;
  static OutputStream rows;
  static final AtomicLong numbers = new AtomicLong();
  static final ThreadLocal<ByteArrayOutputStream> captured = new ThreadLocal<>();
  static final ThreadLocal<picocli.CommandLine> commands = ThreadLocal.withInitial(Commands::all);
  static final String[] GROUPS = {
    "strict", "relaxed", "pass", "dl", "dlpass", "skip", "seek", "seekdl"
  };
  static final int BAD = Integer.getInteger("bad", 300), PAD = Integer.getInteger("pad", 200);
  static final int COST =
      Integer.getInteger("cost", 0); // A handler's milliseconds for each message.
  static final int RESHAPE = Integer.getInteger("reshape", 2000),
      CHURN = Integer.getInteger("churn", 20000);

  static double now() {
    return (System.nanoTime() - origin) / 1000 / 1e6;
  }

  static boolean loading() {
    return !new File(dir, "calm").exists();
  }

  static void sleep(long ms) {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
      throw new RuntimeException(e);
    }
  }

  static <T> T pick(Random r, List<T> of) {
    return of.get(r.nextInt(of.size()));
  }

  static String line(Object... f) {
    var j = new StringJoiner("\t", "", "\n");
    for (Object o : f) j.add(String.valueOf(o).replace('\n', ' ').replace('\t', ' '));
    return j.toString();
  }

  static void write(String s) {
    try {
      rows.write(s.getBytes(UTF_8));
    } catch (IOException e) {
      Runtime.getRuntime().halt(3);
    }
  }

  static void row(Object... f) {
    write(line(f));
  }

  static Braid connect(int s) {
    return Braid.builder().seeds(Address.parseAll(seeds)).timeout(Duration.ofSeconds(s)).build();
  }

  interface Step {
    void run(Random r) throws Exception;
  }

  static final List<Thread> finite = new ArrayList<>();

  static void loop(String name, int pause, boolean always, Step step) {
    if (!name.matches(System.getProperty("only", ".*"))) return;
    Random r = new Random(seed * 31 + (role + name).hashCode());
    Thread t =
        Thread.ofPlatform()
            .name(name)
            .start(
                () -> {
                  while (always || loading()) {
                    try {
                      step.run(r);
                    } catch (BraidException e) {
                      row("X", now(), name, e.code(), e.getMessage());
                    } catch (Throwable e) {
                      row("X", now(), name, "OTHER", e);
                      e.printStackTrace();
                    }
                    sleep(1 + r.nextInt(2 * pause));
                  }
                });
    if (!always) finite.add(t);
  }

  record Answer(double begin, double end, int rc, String text) {
    long number(String field) {
      Matcher m = Pattern.compile("\"" + field + "\":(\\d+)").matcher(text);
      return m.find() ? Long.parseLong(m.group(1)) : -1;
    }
  }

  /** Runs the command line's own code, with the seeds in a random order. */
  static Answer cli(String command) {
    var out = new ByteArrayOutputStream();
    captured.set(out);
    var order = new ArrayList<>(List.of(seeds.split(",")));
    Collections.shuffle(order);
    var all = command.startsWith("read") ? Commands.all() : commands.get();
    double begin = now();
    int rc =
        all.execute(
            (command + " --json --timeout 3s --seeds " + String.join(",", order)).split(" "));
    captured.remove();
    var a = new Answer(begin, now(), rc, out.toString(UTF_8));
    row("C", a.begin, a.end, command, rc, a.text);
    return a;
  }

  public static void main(String[] a) throws Exception {
    role = a[0];
    seeds = a[1];
    origin = Long.parseLong(a[2]);
    dir = a[3];
    seed = Long.parseLong(a[4]);
    rows =
        role.equals("reader")
            ? new FileOutputStream(FileDescriptor.out)
            : new FileOutputStream(dir + "/" + role + ".rows", true);
    PrintStream err = System.err, out = System.out;
    var both =
        new PrintStream(
            new OutputStream() {
              public void write(int b) {
                if (captured.get() != null) captured.get().write(b);
                else err.write(b);
              }
            },
            true);
    System.setOut(both);
    System.setErr(both);
    switch (role) {
      case "producers" -> producers();
      case "ops" -> ops();
      case "reader" -> reader();
      case "asker" -> {
        var in = new BufferedReader(new InputStreamReader(System.in));
        for (String l; (l = in.readLine()) != null; ) {
          Answer it = l.equals("groups") ? groups() : cli(l);
          out.print(line(it.rc, it.text));
          out.flush();
        }
      }
      default -> workers();
    }
    for (Thread t : finite) t.join();
    for (double end = now() + 70; open.get() > 0 && now() < end; ) sleep(50);
    new File(dir, role + ".done").createNewFile();
    sleep(10_000_000);
  }

  // Producers. A value is NUMBER:BAD-UNTIL:KEY:SUB-KEY:PADDING.
  static final AtomicInteger open = new AtomicInteger();

  record Item(long n, Message m) {}

  static Item next(Random r, String topic, String who, boolean hot) {
    long n = numbers.incrementAndGet();
    String key = hot ? "hot" + (int) (now() / 14) % 3 : "m" + r.nextInt(25);
    String sub =
        (topic.equals("pay") ? "" : who)
            + "o"
            + (hot ? r.nextInt(120) : (int) (now() / 25) + r.nextInt(2));
    int bad = r.nextInt(BAD) == 0 ? (int) now() + 2 + r.nextInt(12) : 0;
    row("S", now(), n, topic, who, key, sub, System.currentTimeMillis());
    return new Item(
        n,
        new Message(
            key,
            sub,
            Map.of("n", ("" + n).getBytes(UTF_8)),
            (n + ":" + bad + ":" + key + ":" + sub + ":" + "x".repeat((int) (n % PAD)))
                .getBytes(UTF_8)));
  }

  static void feed(String topic, String who, java.util.function.BiConsumer<Random, Boolean> one) {
    loop(
        who,
        65,
        false,
        r -> {
          one.accept(r, false);
          if (now() % 14 < 5) for (int i = 0; i < 3; i++) one.accept(r, true);
        });
  }

  static void attempt(Producer p, String kind, Item it, SendException failed) {
    CompletableFuture<MessageId> f;
    boolean[] thrown = {false};
    try {
      f = failed == null ? p.send(it.m) : p.resend(failed);
    } catch (SendException e) {
      f = CompletableFuture.failedFuture(e);
      thrown[0] = true;
    } catch (IllegalStateException e) {
      row("X", now(), "resend", "OTHER", e);
      open.decrementAndGet();
      return;
    }
    f.whenComplete(
        (id, t) -> {
          if (t == null) row("A", now(), it.n, "OK", id, "");
          else if ((t instanceof CompletionException ? t.getCause() : t)
              instanceof SendException e) {
            row("A", now(), it.n, e.outcome(), e.id(), e.isRetriable() + " " + e.getMessage());
            if (kind.startsWith("resend") && e.isRetriable() && !thrown[0]) {
              attempt(p, kind, it, e);
              return;
            }
            p.resume(it.m.key(), it.m.subKey());
          } else row("A", now(), it.n, "OTHER", "", t);
          open.decrementAndGet();
        });
  }

  static void producers() {
    for (String spec :
        List.of(
            "pay plain 60000 32",
            "pay relayed 60000 1",
            "pay resend 700 32",
            "pay resend2 1500 2",
            "pay resume 700 32",
            "short plainS 60000 32",
            "short resendS 700 2")) {
      String[] w = spec.split(" ");
      Producer p =
          connect(60)
              .producer(
                  w[0],
                  ProducerOptions.DEFAULT
                      .withDeadline(Duration.ofMillis(Long.parseLong(w[2])))
                      .withDirectConnections(Integer.parseInt(w[3])));
      feed(
          w[0],
          w[1],
          (r, hot) -> {
            synchronized (p) {
              open.incrementAndGet();
              attempt(p, w[1], next(r, w[0], w[1], hot), null);
            }
          });
    }
    for (String topic : List.of("pay", "short")) {
      for (int i = 0; i < 3; i++) { // Seldom used, so their maps are old.
        Producer p = connect(60).producer(topic);
        String who = "stale" + topic + i;
        int pause = 4 + 10 * i;
        loop(
            who,
            100,
            false,
            r -> {
              for (int k = 0; k < 8; k++)
                synchronized (p) {
                  open.incrementAndGet();
                  attempt(p, who, next(r, topic, who, k % 2 == 0), null);
                }
              for (double end = now() + r.nextInt(2 * pause); now() < end && loading(); )
                sleep(100);
            });
      }
      List<Item> box = Collections.synchronizedList(new ArrayList<>());
      var unconfirmed = new ConcurrentSkipListSet<Integer>();
      feed(
          topic,
          "named" + topic,
          (r, hot) -> {
            open.incrementAndGet();
            unconfirmed.add(box.size());
            box.add(next(r, topic, "named" + topic, hot));
          });
      for (int copy = 0; copy < 2; copy++) {
        Braid braid = connect(60);
        loop(
            "copy" + topic + copy,
            100,
            true,
            r -> {
              int at = box.size();
              Integer oldest = unconfirmed.ceiling(0);
              if (oldest == null && !loading()) return;
              at =
                  Math.max(
                      0,
                      Math.min(at, oldest == null ? at : oldest)
                          - (r.nextInt(3) == 0 ? r.nextInt(1500) : 0));
              NamedProducer p =
                  braid.namedProducer(
                      topic,
                      "outbox",
                      ProducerOptions.DEFAULT.withDirectConnections(r.nextBoolean() ? 32 : 2));
              var failed = new AtomicBoolean();
              try {
                for (double end = now() + 1 + r.nextInt(14); now() < end && !failed.get(); sleep(5))
                  for (; at < box.size(); at++) {
                    int index = at;
                    Item it = box.get(at);
                    p.send(it.n, it.m)
                        .whenComplete(
                            (got, t) -> {
                              if (t != null) {
                                failed.set(true);
                                if (("" + t).contains("Conflict"))
                                  row("N", now(), it.n, "CONFLICT", t);
                                return;
                              }
                              row("N", now(), it.n, got.status(), got.id());
                              if (unconfirmed.remove(index)) {
                                row("A", now(), it.n, "OK", got.id(), "");
                                open.decrementAndGet();
                              }
                            });
                  }
              } catch (SendException e) {
                row("X", now(), "named", "SEND", e);
              } finally {
                p.abort();
              }
            });
      }
    }
  }

  // Workers.
  static void handle(String who, String topic, String group, List<Delivery> batch) {
    double begin = now();
    RuntimeException failure = null;
    if (COST > 0 && loading()) sleep(COST * batch.size());
    if (ThreadLocalRandom.current().nextInt(300) == 0)
      sleep(ThreadLocalRandom.current().nextInt(40) == 0 && loading() ? 2500 : 30);
    for (Delivery d : batch) {
      String[] v = new String(d.message().value(), UTF_8).split(":");
      if (Integer.parseInt(v[1]) > begin && group.matches("pass|dl|dlpass|skip|seekdl"))
        failure =
            group.contains("dl") && Long.parseLong(v[0]) % 4 != 0
                ? new PoisonMessageException("bad")
                : new IllegalStateException("bad");
    }
    var text = new StringBuilder();
    double end = now();
    for (Delivery d : batch) {
      Message m = d.message();
      String[] v = new String(m.value(), UTF_8).split(":", -1);
      boolean whole =
          v[2].equals(m.key())
              && v[3].equals(m.subKey())
              && v[4].length() == Long.parseLong(v[0]) % PAD
              && m.headers().size() == 1
              && new String(m.headers().get("n"), UTF_8).equals(v[0]);
      text.append(
          line(
              "D",
              begin,
              end,
              who,
              topic,
              group,
              v[0],
              d.id(),
              d.lane(),
              d.offset(),
              d.logTimeMillis(),
              d.attempt(),
              failure == null ? 1 : 0,
              whole ? 1 : 0,
              v[1]));
    }
    write(text.toString());
    if (failure != null) throw failure;
  }

  /** The limited group has no worker now and then, so that retention overtakes it. */
  static boolean away() {
    return loading() && now() % 60 > 38;
  }

  static void workers() {
    Braid braid = connect(60);
    var all = new ArrayList<String>(List.of("short strict", "short dlpass", "short limited"));
    for (String g : GROUPS) all.add("pay " + g);
    for (String spec : all) {
      String topic = spec.split(" ")[0], group = spec.split(" ")[1];
      for (int i = 0; i < (COST > 0 ? 2 : 1); i++)
        loop(
            spec + i + (int) now(),
            100,
            true,
            r -> {
              while (group.equals("limited") && away()) sleep(100);
              String who = role + "/" + (int) now() + "." + numbers.incrementAndGet();
              var o =
                  WorkerOptions.DEFAULT
                      .withName(who)
                      .withConcurrency(pick(r, List.of(1, 4, 16)))
                      .withMaxBatch(pick(r, List.of(3, 50, 500)))
                      .withBufferBytes(pick(r, List.of(256 << 10, 32 << 20)));
              Worker w =
                  r.nextBoolean()
                      ? braid.worker(topic, group, o, d -> handle(who, topic, group, List.of(d)))
                      : braid.batchWorker(topic, group, o, b -> handle(who, topic, group, b));
              w.stopped()
                  .whenComplete(
                      (_, t) -> {
                        if (t != null) row("W", now(), who, topic, group, "failed", t);
                      });
              for (double end = now() + r.nextInt(2 * CHURN) / 1e3;
                  (now() < end || !loading())
                      && !w.isStopped()
                      && !(group.equals("limited") && away()); ) sleep(100);
              if (w.isStopped()) {
                sleep(500);
                return;
              }
              if (r.nextInt(3) == 0) {
                w.pause();
                sleep(r.nextInt(4000));
                w.resume();
                sleep(r.nextInt(3000));
              }
              if (r.nextInt(3) == 0) {
                row("W", now(), who, topic, group, "abort", "");
                w.abort();
              } else {
                double t = now();
                w.close();
                row("W", now(), who, topic, group, "closed", now() - t);
              }
            });
    }
  }

  // Operators.
  static Answer groups() {
    try (Braid braid = connect(30)) {
      Admin admin = braid.admin();
      var all =
          new ArrayList<String>(
              List.of("short strict", "short dlpass", "short limited", "pay idle"));
      for (String g : GROUPS) all.add("pay " + g);
      for (String spec : all) {
        String[] w = spec.split(" ");
        admin.ensureGroup(
            w[0], w[1], GroupSettings.DEFAULT.withStrict(!spec.matches("pay (relaxed|dlpass)")));
        if (w[1].contains("dl")) admin.setDeadLetters(w[0], w[1], w[0] + "-" + w[1], 2);
        if (w[1].equals("limited"))
          admin.limitGroup(w[0], w[1], Optional.of(Duration.ofSeconds(3)));
        if (w[1].contains("pass")) admin.passStuck(w[0], w[1], true);
      }
    }
    return new Answer(0, 0, 0, "");
  }

  static void reshape(Admin admin, String topic, Random r) {
    ClusterView view = admin.cachedCluster();
    if (view.topic(topic).isEmpty()) return;
    List<LaneInfo> open = view.openLanes(view.topic(topic).get().id());
    if (open.isEmpty()) return;
    int at = r.nextInt(open.size());
    var run =
        open.stream()
            .skip(at)
            .limit(2 + r.nextInt(3))
            .filter(it -> it.origin().root().equals(open.get(at).origin().root()))
            .map(LaneInfo::id)
            .toList();
    double begin = now();
    boolean merge = run.size() > 1 && r.nextInt(3) > 0;
    if (!merge && open.size() > 24) return;
    String what =
        merge
            ? "lane merge " + run.toString().replaceAll("[\\[\\],]", "")
            : "lane split " + run.getFirst();
    try {
      if (merge) admin.mergeLanes(run);
      else admin.splitLane(run.getFirst(), 2 + r.nextInt(3));
      row("C", begin, now(), what, 0, topic);
    } catch (BraidException e) {
      row("C", begin, now(), what, 1, topic + " " + e.code() + " " + e.getMessage());
    }
  }

  static void ops() {
    Admin admin = connect(3).admin();
    Set<Object> known = new HashSet<>();
    loop(
        "lanes",
        1000,
        true,
        r -> {
          ClusterView v = admin.cluster();
          for (LaneInfo l : v.lanes())
            if (known.add(l))
              row(
                  "L",
                  now(),
                  l.id(),
                  l.topic(),
                  l.range().start(),
                  l.range().end(),
                  l.epoch(),
                  l.parents());
          for (Seal s : v.seals())
            if (known.add(s.parents())) row("Z", now(), s.kind(), s.parents(), s.reason());
          for (TopicInfo t : v.topics())
            expect(
                "B6",
                now(),
                1,
                1,
                Range.ALL.isTiledBy(v.openLanes(t.id()).stream().map(LaneInfo::range).toList())
                    ? 1
                    : 0,
                "open lanes tile " + t.name());
        });
    loop("reshape", RESHAPE, false, r -> reshape(admin, "pay", r));
    loop("reshape-short", RESHAPE, false, r -> reshape(admin, "short", r));
    loop(
        "reshape-letters",
        2 * RESHAPE,
        false,
        r -> reshape(admin, pick(r, List.of("pay-dl", "pay-dlpass", "short-dlpass")), r));
    loop(
        "alter",
        8000,
        false,
        r -> {
          String[] w =
              pick(
                      r,
                      List.of(
                          "pay --splitting off on",
                          "short --quota 20KiB unlimited",
                          "short --retention 1h 4s",
                          "pay-dl --quota 1KiB unlimited"))
                  .split(" ");
          cli("topic alter " + w[0] + " " + w[1] + " " + w[2]);
          sleep(r.nextInt(5000));
          insist("topic alter " + w[0] + " " + w[1] + " " + w[3], "\0");
        });
    loop("health", 700, false, r -> cli("cluster health"));
    loop("idle", 600, false, r -> cli(r.nextBoolean() ? "group list pay" : "topic list"));
    for (String spec : List.of("pay dl", "pay dlpass", "pay seekdl", "pay skip", "short dlpass"))
      loop(
          "free " + spec,
          900,
          true,
          r -> {
            String[] w = spec.split(" ");
            double asked = now();
            Snapshot s = Snapshot.take(admin);
            if (s.isStale()) return;
            GroupInfo g = s.group(w[0], w[1]);
            GroupLag lag = GroupLag.of(s, s.topic(w[0]), g);
            for (ParkedRow p : lag.parked())
              if (p.state() == ParkedSubKey.State.PARKED && (!loading() || r.nextInt(4) == 0)) {
                int discard = w[1].equals("dl") && p.letters() > 0 && r.nextInt(8) == 0 ? 1 : 0;
                row("O", asked, "release", w[0], w[1], p.key(), p.subKey(), discard, p);
                try {
                  admin.releaseSubKey(p.lane(), g.id(), p.id(), p.firstLetter() + discard);
                  row("P", asked, now(), w[0], w[1], p.key(), p.subKey(), p.letters() - discard);
                } catch (BraidException e) {
                  row("X", now(), "release", e.code(), e.getMessage());
                }
              }
            for (StuckMessage m : lag.stuck())
              if (r.nextInt(2) == 0)
                cli(
                    "group "
                        + (w[1].equals("skip") ? "skip " : "dead-letter ")
                        + spec
                        + " "
                        + m.id());
          });
    loop(
        "toggle",
        6000,
        false,
        r ->
            cli(
                "group pass pay "
                    + pick(r, List.of("pass", "dlpass", "seekdl"))
                    + (r.nextInt(4) == 0 ? " --off" : "")));
    for (String g : List.of("seek", "seekdl", "limited"))
      loop(
          g,
          100,
          false,
          r -> {
            for (double end = now() + r.nextInt(25); now() < end && loading(); ) sleep(100);
            for (int rc = 1; rc != 0; sleep(2000)) {
              long back = 1000 * (1 + r.nextInt(15)), at = System.currentTimeMillis() - back;
              int how = r.nextInt(5);
              if (g.equals("limited")) {
                Answer a =
                    cli(
                        "group seek short limited --to "
                            + (how < 3 ? "beginning" : back / 1000 + "s"));
                row("K", a.begin, a.end, g, rc = a.rc, a.end);
                continue;
              }
              Answer a =
                  cli(
                      "group seek pay "
                          + g
                          + " --to "
                          + (how == 0
                              ? "end"
                              : how < 3 ? back / 1000 + "s" : Instant.ofEpochMilli(at)));
              row(
                  "K",
                  a.begin,
                  a.end,
                  g,
                  rc = a.rc,
                  how == 0
                      ? a.end
                      : how < 3
                          ? a.end - back / 1e3
                          : now() - (System.currentTimeMillis() - at) / 1e3 + 0.005);
            }
          });
    for (int i = 0; i < 3; i++) {
      String name = "e" + i;
      loop(name, 100, false, r -> life(admin, name, r));
    }
    for (int i = 0; i < Integer.getInteger("guards", 2); i++) {
      String name = "u" + i;
      loop(name, 100, false, r -> guarded(admin, name, r));
    }
  }

  static void expect(String promise, double begin, long least, long most, long got, String text) {
    row("Q", begin, now(), promise, least, most, got, text);
  }

  static void insist(String command, String orSays) {
    for (Answer a; (a = cli(command)).rc != 0 && !a.text.contains(orSays); ) sleep(200);
  }

  /**
   * One small topic, from its creation to its delete. One thread does all, so each answer is known.
   */
  static void life(Admin admin, String t, Random r) throws Exception {
    insist("topic create " + t + " --lanes " + (1 + r.nextInt(3)), "exists");
    String life = t + "#" + numbers.incrementAndGet();
    var acked = new TreeSet<Long>();
    var owed = new TreeSet<Long>();
    long sent = 0, hours = 24;
    boolean group = false, gone = false;
    Braid braid = connect(10);
    Producer p = braid.producer(t, ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(5)));
    try {
      for (int step = 5 + r.nextInt(25);
          step > 0 && loading() && !gone;
          step--, sleep(r.nextInt(400))) {
        double begin = now();
        switch (r.nextInt(12)) {
          case 0, 1 -> {
            try {
              reshape(admin, t, r);
            } catch (BraidException e) {
            }
          }
          case 2, 3, 4 -> {
            var sends = new TreeMap<Long, CompletableFuture<MessageId>>();
            for (int k = 1 + r.nextInt(6); k > 0; k--)
              try {
                p.resume("k" + ++sent % 5, "s");
                sends.put(
                    sent,
                    p.send(Message.of("k" + sent % 5, "s", (life + ":" + sent).getBytes(UTF_8))));
              } catch (SendException e) {
                expect("J4", begin, 1, 1, e.isRetriable() ? 1 : 0, life + " " + e);
              }
            sends.forEach(
                (n, f) -> {
                  try {
                    f.join();
                    acked.add(n);
                    owed.add(n);
                  } catch (CompletionException e) {
                    expect(
                        "J4",
                        begin,
                        1,
                        1,
                        ((SendException) e.getCause()).isRetriable() ? 1 : 0,
                        life + " " + e);
                  }
                });
          }
          case 5 -> {
            boolean end = r.nextBoolean();
            if (group) insist("group seek " + t + " g --to " + (end ? "end" : "beginning"), "\0");
            else
              while (!group)
                try {
                  admin.ensureGroup(t, "g", new GroupSettings(end ? -1 : 0, r.nextBoolean()));
                  group = true;
                } catch (BraidException e) {
                  sleep(200);
                }
            owed.clear();
            if (!end) owed.addAll(acked);
          }
          case 6 -> { // Reports may miss a change for some milliseconds: see the leads.
            insist("topic alter " + t + " --retention " + (hours = 1 + r.nextInt(99)) + "h", "\0");
            sleep(150);
          }
          case 7 -> {
            var got = new ArrayList<String>();
            try (Braid b = connect(3)) {
              LiveReader.read(
                  new LiveLanes(b.admin(), t, Query.ALL),
                  new Bookmark(Query.ALL),
                  new Receiver() {
                    public void onMessage(Delivery d) {
                      got.add(new String(d.message().value(), UTF_8));
                    }

                    public void onMissing(String which) {
                      got.add("missing " + which);
                    }

                    public boolean wantsMore(double share) {
                      return true;
                    }
                  });
              expect(
                  "H1",
                  begin,
                  0,
                  0,
                  acked.stream().filter(n -> !got.contains(life + ":" + n)).count(),
                  life + " unread");
              expect(
                  "G1.3",
                  begin,
                  0,
                  0,
                  got.stream().filter(v -> !v.startsWith(life + ":")).count(),
                  life + " read " + got);
            } catch (RuntimeException e) {
              expect(
                  "N3",
                  begin,
                  0,
                  0,
                  e.getMessage().matches(".*(no topic|deleted|no lane).*") ? 1 : 0,
                  life + " read: " + e);
            }
          }
          case 8 -> {
            if (!group || owed.isEmpty()) break;
            Set<String> got = ConcurrentHashMap.newKeySet();
            Worker w = braid.worker(t, "g", d -> got.add(new String(d.message().value(), UTF_8)));
            while (!w.isStopped() && now() < begin + 75 && !owed.isEmpty()) {
              sleep(20);
              owed.removeIf(n -> got.contains(life + ":" + n));
            }
            if (w.isStopped()) {
              String why = "" + w.stopped().handle((_, e) -> e).join();
              expect("G1.9", begin, 0, 0, why.contains("timed out") ? 0 : 1, life + why);
            } else expect("G1.10", begin, 0, 0, owed.size(), life + " never got " + owed);
            w.close();
            owed.removeIf(n -> got.contains(life + ":" + n));
            expect(
                "G1.3",
                begin,
                0,
                0,
                got.stream().filter(v -> !v.startsWith(life + ":")).count(),
                life + " got " + got);
          }
          default -> {}
        }
        switch (r.nextInt(4)) { // One question after each step.
          case 0 -> {
            if (group ? owed.isEmpty() : acked.isEmpty()) break;
            boolean whole = !group || r.nextBoolean();
            Answer a = cli(whole ? "topic delete " + t : "group delete " + t + " g");
            expect("O14.2", a.begin, 1, 1, a.rc, life + " " + a.text);
            gone = !a.text.contains("was not deleted");
          }
          case 1 -> {
            if (!group) break;
            Answer a = cli("group describe " + t + " g");
            if (a.rc == 0)
              expect(
                  "O8",
                  a.begin,
                  a.number("unanswered_?[lL]anes") > 0 ? 0 : owed.size(),
                  sent,
                  a.number("lag_?[mM]essages"),
                  life + " " + a.text);
            else
              expect(
                  "N3", a.begin, 0, 0, a.text.contains("there is no") ? 1 : 0, life + " " + a.text);
          }
          case 2 -> {
            Answer a = cli("topic list");
            Matcher m = Pattern.compile("\\{\"name\":\"" + t + "\".*?}").matcher(a.text);
            if (a.rc != 0) break;
            Answer its = new Answer(0, 0, 0, m.find() ? m.group() : "");
            expect(
                "N4",
                a.begin,
                hours,
                hours,
                its.number("retention_?[mM]illis") / 3_600_000,
                life + " " + its.text);
            expect(
                "N3",
                a.begin,
                its.text.contains("\"partial\":true") ? 0 : acked.size(),
                sent,
                its.number("messages"),
                life + " count " + its.text);
          }
          default -> {}
        }
      }
    } finally {
      insist("topic delete " + t + " --force", "there is no topic");
      double begin = now();
      int ok = 0;
      try {
        p.send(Message.of("late", "s", (life + ":0").getBytes(UTF_8))).get(1, TimeUnit.SECONDS);
        ok = 1;
      } catch (Exception e) {
      }
      expect("G1.22", begin, 0, 0, ok, life);
      p.abort();
      braid.close();
    }
  }

  /** Unforced deletes race with sends, seals, alters and releases, until the topic is gone. */
  static void guarded(Admin admin, String t, Random r) throws Exception {
    insist("topic create " + t + " --lanes " + (1 + r.nextInt(3)), "exists");
    double begin = now(), from = begin + r.nextInt(6);
    Set<String> acked = ConcurrentHashMap.newKeySet(), denied = ConcurrentHashMap.newKeySet();
    Map<String, String> places = new ConcurrentHashMap<>();
    Map<String, Long> last = new ConcurrentHashMap<>();
    List<String> twice = new CopyOnWriteArrayList<>(), late = new CopyOnWriteArrayList<>();
    List<String> gaps = new CopyOnWriteArrayList<>();
    boolean parks = r.nextBoolean();
    var over = new AtomicBoolean();
    var threads = new ArrayList<Thread>();
    Braid braid = connect(10);
    var brief = ProducerOptions.DEFAULT.withDeadline(Duration.ofMillis(100 + r.nextInt(900)));
    Producer p = braid.producer(t, brief.withDirectConnections(1 + r.nextInt(4)));
    NamedProducer named = braid.namedProducer(t, "n", ProducerOptions.DEFAULT);
    try {
      admin.ensureGroup(t, "g", GroupSettings.DEFAULT.withStrict(r.nextBoolean()));
      if (parks) admin.setDeadLetters(t, "g", t + "-letters", 2);
      if (r.nextBoolean()) admin.passStuck(t, "g", true);
      for (int i = r.nextInt(3); i >= 0; i--)
        braid.worker(
            t,
            "g",
            WorkerOptions.DEFAULT.withConcurrency(1 + r.nextInt(4)),
            d -> {
              String value = new String(d.message().value(), UTF_8), sub = d.message().subKey();
              String[] v = value.split(":");
              if (Double.parseDouble(v[2]) > now()) throw new PoisonMessageException("bad");
              String place = d.lane() + "/" + d.offset(), old = places.putIfAbsent(value, place);
              long n = Long.parseLong(v[0]), before = last.getOrDefault(sub, 0L);
              if (old == null && n < before) late.add(value);
              if (old == null && sub.startsWith("n") && before != Long.parseLong(v[1]))
                gaps.add(value);
              if (old == null) last.put(sub, n);
              else if (!old.equals(place) && d.lane() != 0 && !old.startsWith("0/"))
                twice.add(value);
            });
      Map<String, Long> sent = new HashMap<>();
      List<Step> steps =
          List.of(
              q -> {
                for (int k = q.nextInt(6); k > 0; k--, sleep(q.nextInt(8))) {
                  long n = numbers.incrementAndGet();
                  String sub = (q.nextBoolean() ? "n" : "p") + q.nextInt(4);
                  double bad = q.nextInt(25) == 0 ? now() + q.nextInt(4) : 0;
                  String value = n + ":" + sent.getOrDefault(sub, 0L) + ":" + bad;
                  sent.put(sub, n);
                  Message m = Message.of("k", sub, value.getBytes(UTF_8));
                  p.resume("k", sub);
                  (sub.startsWith("n") ? named.send(n, m) : p.send(m))
                      .whenComplete(
                          (_, e) -> {
                            if (e == null) acked.add(value);
                            else if (e instanceof SendException it
                                && it.outcome().name().equals("NOT_WRITTEN")) denied.add(value);
                          });
                }
              },
              q -> {
                admin.ensureGroup(t, "spare", new GroupSettings(-1, true));
                admin.seekGroup(t, "spare", -1);
                admin.deleteGroupIfRead(t, "spare");
                expect("O14.2 (spare group)", now(), 0, 0, 0, t);
              },
              q -> {
                if (q.nextInt(5) == 0) reshape(admin, t, q);
                if (q.nextInt(5) == 0) cli("topic alter " + t + " --retention 9h");
                Snapshot s = Snapshot.take(admin);
                GroupInfo g = s.group(t, "g");
                for (ParkedRow it : GroupLag.of(s, s.topic(t), g).parked())
                  if (it.state() == ParkedSubKey.State.PARKED && q.nextInt(3) == 0)
                    admin.releaseSubKey(it.lane(), g.id(), it.id(), it.firstLetter());
              });
      for (Step step : steps) {
        Random q = new Random(r.nextLong());
        Runnable again =
            () -> {
              for (; !over.get(); sleep(q.nextInt(1200)))
                try {
                  step.run(q);
                } catch (Exception e) {
                }
            };
        threads.add(Thread.ofPlatform().start(again));
      }
      boolean gone = false;
      for (; !gone && loading() && now() < begin + 15; sleep(r.nextInt(100)))
        try {
          if (now() < from) continue;
          admin.deleteTopicIfRead(t);
          gone = true;
        } catch (BraidException e) {
          gone = e.getMessage().contains("there is no topic");
        }
      sleep(500);
      acked.removeAll(places.keySet());
      denied.retainAll(places.keySet());
      if (gone) expect("O14.2 (race)", begin, 0, 0, acked.size(), t + " " + parks + " " + acked);
      expect("G5.1 (race)", begin, 0, 0, denied.size(), t + " " + denied);
      expect("B13 (race)", begin, 0, 0, twice.size(), t + " " + twice);
      expect("D2 (race)", begin, 0, 0, late.size() + gaps.size(), t + " " + late + gaps);
    } finally {
      over.set(true);
      p.abort();
      named.abort();
      for (Thread it : threads) it.join();
      insist("topic delete " + t + " --force", "there is no topic");
      braid.close();
    }
  }

  /** `braid read` writes its lines to standard output, each read's before its row. */
  static void reader() {
    loop(
        "read",
        400,
        false,
        r -> {
          long t = System.currentTimeMillis() - r.nextInt(8000);
          String count = r.nextBoolean() ? "" : " --count " + (1 + r.nextInt(1500));
          cli(
              switch (r.nextInt(7)) {
                case 0, 1 -> "read pay --bookmark " + dir + "/all" + count;
                case 2 -> "read pay --key hot1 --bookmark " + dir + "/hot1" + count;
                case 3 -> "read short --bookmark " + dir + "/short" + count;
                case 4 -> "read pay --key hot" + r.nextInt(3) + " --sub-key o" + r.nextInt(120);
                case 5 ->
                    "read short"
                        + (r.nextBoolean()
                            ? " --key hot" + r.nextInt(3)
                            : " --key m" + r.nextInt(25));
                default ->
                    "read pay --from "
                        + Instant.ofEpochMilli(t)
                        + " --to "
                        + Instant.ofEpochMilli(t + r.nextInt(3000));
              });
        });
  }
}
