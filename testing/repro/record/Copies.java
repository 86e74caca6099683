import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.archive.format.*;
import dev.braid.archive.restore.*;
import dev.braid.archive.store.*;
import dev.braid.client.*;
import dev.braid.protocol.model.*;
import dev.braid.view.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** The clients of copies.py. Arguments: EAST WEST ORIGIN FOLDER SEED; or `plans` ARCHIVE. */
public class Copies extends Load {
  static final List<String> NAMES = List.of("strict", "relaxed", "pass", "dl", "dlpass", "slow");
  static final Braid[] sites = new Braid[2];

  /** The number of switches so far. */
  static int era() {
    return new File(dir).list((_, name) -> name.startsWith("switched")).length;
  }

  static boolean has(String flag) {
    return new File(dir, flag).exists();
  }

  static Item item(Random r, String who) {
    long n = numbers.incrementAndGet();
    String key = r.nextBoolean() ? "hot" : "m" + r.nextInt(8), sub = who + r.nextInt(12);
    int bad = r.nextInt(BAD) == 0 ? (int) now() + 2 + r.nextInt(6) : 0;
    row("S", now(), n, key + "/" + sub, era());
    return new Item(n, Message.of(key, sub, (n + ":" + bad).getBytes(UTF_8)));
  }

  public static void main(String[] a) throws Exception {
    if (a[0].equals("plans")) {
      plans(new Archive(Store.at(a[1], Optional.empty()), "pay"));
      return;
    }
    origin = Long.parseLong(a[2]);
    dir = a[3];
    seed = Long.parseLong(a[4]);
    rows = new FileOutputStream(dir + "/copies.rows", true);
    for (int i = 0; i < 2; i++) {
      seeds = a[i];
      sites[i] = connect(5);
    }
    for (String g : NAMES) {
      Admin admin = sites[0].admin();
      admin.ensureGroup("pay", g, GroupSettings.DEFAULT.withStrict(!g.equals("relaxed")));
      if (g.contains("dl")) admin.setDeadLetters("pay", g, "pay-" + g, 2);
      if (g.contains("pass")) admin.passStuck("pay", g, true);
    }
    new File(dir, "ready").createNewFile();
    while (!has("go")) sleep(50);
    for (String who : List.of("a", "b")) loop(who, 100, false, r -> plain(who, r));
    named();
    for (String g : NAMES) for (int i = 0; i < 2; i++) loop(g + i, 200, true, r -> work(g, r));
    for (int i = 0; i < 2; i++) {
      Admin admin = sites[i].admin();
      loop(
          "reshape" + i,
          RESHAPE,
          false,
          r -> {
            for (TopicInfo t : admin.cluster().topics())
              if (t.ownName().equals("pay") || t.isBeingRestored()) reshape(admin, t.name(), r);
          });
    }
    for (String g : List.of("dl", "dlpass")) loop("free" + g, 900, true, r -> free(g, r));
    for (Thread t : finite) t.join();
    for (double end = now() + 70; open.get() > 0 && !has("lost") && now() < end; ) sleep(50);
    new File(dir, "done").createNewFile();
  }

  static void plain(String who, Random r) {
    int era = era();
    var stopped = new AtomicBoolean();
    try (Producer p = sites[era % 2].producer("pay")) {
      for (; loading() && !stopped.get(); sleep(r.nextInt(40))) {
        Item it = item(r, who);
        CompletableFuture<MessageId> f;
        try {
          f = p.send(it.m());
        } catch (SendException e) {
          f = CompletableFuture.failedFuture(e);
        }
        f.whenComplete(
            (id, t) -> {
              if (t == null) row("A", now(), it.n(), "OK", id, era);
              else {
                var e = (SendException) (t instanceof CompletionException ? t.getCause() : t);
                row("A", now(), it.n(), e.outcome(), e.getMessage(), era);
                stopped.set(true);
              }
            });
      }
    }
  }

  static void named() {
    List<Item> box = Collections.synchronizedList(new ArrayList<>());
    var unconfirmed = new ConcurrentSkipListSet<Integer>();
    loop(
        "outbox",
        25,
        false,
        r -> {
          open.incrementAndGet();
          unconfirmed.add(box.size());
          box.add(item(r, "n"));
        });
    loop(
        "relay",
        200,
        true,
        r -> {
          int at = box.size(), era = era();
          Integer oldest = unconfirmed.ceiling(0);
          if (has("lost") || (oldest == null && !loading())) return;
          at = Math.min(at, oldest == null ? at : oldest);
          at = Math.max(0, at - (r.nextBoolean() ? r.nextInt(1500) : 0));
          NamedProducer p = sites[era % 2].namedProducer("pay", "outbox", ProducerOptions.DEFAULT);
          var failed = new AtomicBoolean();
          try {
            for (double end = now() + 1 + r.nextInt(14); now() < end && !failed.get(); sleep(5))
              for (; at < box.size(); at++) {
                int index = at;
                Item it = box.get(at);
                p.send(it.n(), it.m())
                    .whenComplete(
                        (got, t) -> {
                          if (t != null) {
                            failed.set(true);
                            if (("" + t).contains("Conflict")) row("N", now(), it.n(), t);
                          } else if (unconfirmed.remove(index)) {
                            row("A", now(), it.n(), "OK", got.id(), era);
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

  static boolean rests(String g) {
    return has("rest") || (g.equals("slow") && loading() && now() % 30 > 4);
  }

  static void work(String g, Random r) {
    if (rests(g)) return;
    int era = era();
    Worker w =
        sites[era % 2].worker(
            "pay",
            g,
            d -> {
              String[] v = new String(d.message().value(), UTF_8).split(":");
              if (g.equals("slow") && loading()) sleep(4);
              if (Integer.parseInt(v[1]) > now() && g.matches("pass|dl|dlpass"))
                throw Long.parseLong(v[0]) % 2 == 0
                    ? new PoisonMessageException("bad")
                    : new IllegalStateException("bad");
              row("D", now(), v[0], g, d.id(), era, d.lane(), d.offset());
            });
    for (double end = now() + r.nextInt(30); now() < end && !w.isStopped(); sleep(100))
      if (rests(g) || era != era()) break;
    if (r.nextBoolean() || has("lost")) w.abort();
    else w.close();
  }

  static void free(String name, Random r) {
    Admin admin = sites[era() % 2].admin();
    Snapshot s = Snapshot.take(admin);
    if (s.isStale() || s.topics(null).stream().noneMatch(it -> it.name().equals("pay"))) return;
    GroupInfo g = s.group("pay", name);
    GroupLag lag = GroupLag.of(s, s.topic("pay"), g);
    for (ParkedRow p : lag.parked())
      if (p.state() == ParkedSubKey.State.PARKED && (!loading() || r.nextInt(10) == 0))
        admin.releaseSubKey(p.lane(), g.id(), p.id(), p.firstLetter());
    for (StuckMessage m : lag.stuck())
      if (r.nextInt(3) == 0) admin.deadLetterMessage(m.lane(), g.id(), MessageId.parse(m.id()));
  }

  /** Prints what a restore of each manifest would write. It gives only leads. */
  static void plans(Archive archive) {
    for (long n = 0, last = archive.lastManifest(); n <= last; n += 2) {
      Manifest m = archive.manifest(n);
      Scope scope = Scope.values()[(int) n % 3];
      var plan = new RestorePlan(archive, m, scope);
      var j = new StringJoiner(" ", n + "\t" + scope + "\t", "");
      for (long k = Math.max(0, n - 1); k <= n; k++)
        archive.manifest(k).objects().forEach(o -> o.read(archive).forEach(it -> j.add(nOf(it))));
      j.add("\t");
      for (int pass = 0; pass <= plan.groups().size(); pass++) {
        plan.pass(pass).forEachOrdered(items -> items.forEach(it -> j.add(nOf(it))));
        if (pass < plan.groups().size()) j.add(plan.groups().get(pass).name());
      }
      System.out.println(j);
    }
  }

  static String nOf(Page.Item it) {
    return new String(it.decode(1).message().value(), UTF_8).split(":")[0];
  }
}
