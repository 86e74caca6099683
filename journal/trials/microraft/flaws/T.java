import io.microraft.*;
import io.microraft.executor.*;
import io.microraft.model.message.*;
import io.microraft.statemachine.*;
import io.microraft.transport.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

public class T {
  record E(String n) implements RaftEndpoint {
    public Object getId() {
      return n;
    }
  }

  record Ev(long t, long s, Runnable r) {}

  static PriorityQueue<Ev> q;
  static long now, seq;
  static Map<String, RaftNode> N;
  static Map<String, List<Object>> A;
  static BiPredicate<String, String> link;
  static long lat = 1;
  static Set<String> mute = new HashSet<>();

  static void at(long d, Runnable r) {
    q.add(new Ev(now + d, seq++, r));
  }

  static void run(long ms) {
    long e = now + ms;
    while (!q.isEmpty() && q.peek().t <= e) {
      Ev v = q.poll();
      now = v.t;
      try {
        v.r.run();
      } catch (Throwable t) {
        System.out.println("ex " + t);
      }
    }
    now = e;
  }

  static void reset() {
    q = new PriorityQueue<>(Comparator.comparingLong(Ev::t).thenComparingLong(Ev::s));
    now = 1000000;
    N = new TreeMap<>();
    A = new TreeMap<>();
    link = (a, b) -> true;
    mute.clear();
  }

  static void mk(String n, List<RaftEndpoint> init) {
    List<Object> l = new ArrayList<>();
    A.put(n, l);
    RaftNode r =
        RaftNode.newBuilder()
            .setGroupId("g")
            .setLocalEndpoint(new E(n))
            .setInitialGroupMembers(init)
            .setRandom(new Random(n.hashCode()))
            .setConfig(
                RaftConfig.newBuilder()
                    .setLeaderHeartbeatPeriodSecs(1)
                    .setLeaderHeartbeatTimeoutSecs(5)
                    .setCommitCountToTakeSnapshot(500000)
                    .build())
            .setClock(
                new Clock() {
                  public ZoneId getZone() {
                    return ZoneOffset.UTC;
                  }

                  public Clock withZone(ZoneId z) {
                    return this;
                  }

                  public Instant instant() {
                    return Instant.ofEpochMilli(now);
                  }
                })
            .setExecutor(
                new RaftNodeExecutor() {
                  public void execute(Runnable t) {
                    at(0, t);
                  }

                  public void submit(Runnable t) {
                    at(0, t);
                  }

                  public void schedule(Runnable t, long d, TimeUnit u) {
                    at(u.toMillis(d), t);
                  }
                })
            .setTransport(
                new Transport() {
                  public void send(RaftEndpoint t, RaftMessage m) {
                    String d = (String) t.getId();
                    if (m instanceof PreVoteRequest && mute.contains(n)) return;
                    if (link.test(n, d))
                      at(
                          lat,
                          () -> {
                            if (link.test(n, d) && N.containsKey(d)) N.get(d).handle(m);
                          });
                  }

                  public boolean isReachable(RaftEndpoint e) {
                    return true;
                  }
                })
            .setStateMachine(
                new StateMachine() {
                  public Object runOperation(long i, Object o) {
                    l.add(i + ":" + o);
                    return o;
                  }

                  public void takeSnapshot(long i, Consumer<Object> c) {
                    c.accept(1);
                  }

                  public void installSnapshot(long i, List<Object> c) {}

                  public Object getNewTermOperation() {
                    return "noop" + n;
                  }
                })
            .build();
    N.put(n, r);
    r.start();
  }

  static BiPredicate<String, String> sides(String... s) {
    return (a, b) -> Arrays.stream(s).anyMatch(x -> x.contains(a) && x.contains(b));
  }

  static boolean lead(String n) {
    return new E(n).equals(N.get(n).getTerm().getLeaderEndpoint());
  }

  static void cm(String l, String e, MembershipChangeMode m) {
    N.get(l).changeMembership(new E(e), m, N.get(l).getCommittedMembers().getLogIndex());
  }

  public static void main(String[] x) {
    List<RaftEndpoint> init = List.of(new E("A"), new E("B"), new E("C"));
    reset();
    mute.addAll(List.of("B", "C", "D"));
    for (String n : List.of("A", "B", "C")) mk(n, init);
    run(5000);
    cm("A", "D", MembershipChangeMode.ADD_LEARNER);
    run(100);
    mk("D", init);
    run(5000);
    cm("A", "D", MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    run(3000);
    System.out.println(
        "A leads " + lead("A") + " voters " + N.get("B").getCommittedMembers().getVotingMembers());
    link = sides("A", "BCD");
    cm("A", "C", MembershipChangeMode.REMOVE_MEMBER);
    run(10);
    // A: voters {A,B,D}, uncommitted. C wins with B,D; then only C-? pair
    mute.remove("C");
    mute.add("A");
    reset2();
  }

  static void reset2() {
    // elect C with votes of B and D, but C's appends reach nobody but ... (pair must avoid A's
    // electorate)
    for (int i = 0; i < 30000 && !lead("C"); i++) run(1);
    System.out.println("C leads " + lead("C"));
    link = sides("CB", "AD");
    var f = N.get("C").replicate("PAYMENT");
    run(500);
    System.out.println("PAYMENT acked " + (f.isDone() && !f.isCompletedExceptionally()) + " " + A);
    mute.remove("A");
    run(15000);
    System.out.println("A leads " + lead("A"));
    var g = N.get("A").replicate("OTHER");
    run(500);
    System.out.println("OTHER acked " + (g.isDone() && !g.isCompletedExceptionally()) + " " + A);
    // probe test
    List<RaftEndpoint> init = List.of(new E("A"), new E("B"), new E("C"));
    reset();
    mute.addAll(List.of("B", "C"));
    for (String n : List.of("A", "B", "C")) mk(n, init);
    run(5000);
    link = sides("AB");
    for (int i = 0; i < 10000; i++) {
      N.get("A").replicate("m");
      run(1);
    }
    run(100);
    link = sides("BC");
    mute.clear();
    while (!lead("B")) run(1);
    long t0 = now;
    var h = N.get("B").replicate("x");
    while (!h.isDone()) run(1);
    System.out.println(
        "first commit after election, follower 10000 behind, 2ms rtt: "
            + (now - t0)
            + " ms ok="
            + !h.isCompletedExceptionally());
    // transfer under load
    reset();
    mute.addAll(List.of("B", "C"));
    for (String n : List.of("A", "B", "C")) mk(n, init);
    run(5000);
    for (int i = 0; i < 100; i++) {
      N.get("A").replicate("m");
      run(1);
    }
    t0 = now;
    N.get("A").transferLeadership(new E("B"));
    while (!lead("B") && now - t0 < 20000) run(1);
    System.out.println("transfer under load: " + (now - t0) + " ms (heartbeat 1000)");
  }
}
