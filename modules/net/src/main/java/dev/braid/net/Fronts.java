package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Decides which loop has each client's socket. While the node's loop needs help, a few of the
 * sockets that it comes to read move to a {@link Front}. No more fronts are used than the load
 * needs, since one that has little to do wakes for every packet. All sockets come back once the
 * node's loop could do the fronts' work too. It runs on that loop. See journal/fronts.md.
 */
final class Fronts {
  /** How often fronts that have sockets are asked how they are. */
  private static final long SURVEY_NANOS = 20 * Clock.MILLISECOND;

  /** The load is averaged over about so many of those, so that a lull brings nothing back. */
  private static final int SURVEYS_REMEMBERED = 50;

  /** From each front, in a survey. Taking them back is about a millisecond of the loop. */
  private static final int RECALLS = 128;

  /**
   * To the fronts, between two surveys. A loop that moved all its sockets as it came to read them
   * fell 80 ms behind, just as its load was rising.
   */
  static final int MOVES = 64;

  /** Sockets go on moving until the loop's load is this part of that at which they began. */
  private static final double RELIEVED = 0.7;

  /** They all come back under this part of the reads at which they began. */
  private static final double FEW_READS = 0.8;

  /** A front is used for each so many reads a second: a sudden load shows in those first. */
  private static final double READS_PER_FRONT = 10_000;

  /** And for each such share of a core that the fronts take, as for large frames. */
  private static final double LOAD_PER_FRONT = 0.4;

  /** So that a pause of the collector adds no front. */
  private static final int SURVEYS_OF_FRONTS_LOAD = 5;

  /** A front may have this part more than its share of the sockets. */
  private static final int UNEVEN_DIVISOR = 8;

  private static final long STOP_NANOS = 3 * Clock.SECOND;
  private static final long NOT_ASKED = Long.MAX_VALUE;

  /**
   * What a loaded loop must also show, before its sockets move.
   *
   * @param mustLast whether a moment of that load is too little
   */
  record Gate(
      LongSupplier threadCpuNanos, double leastLoad, boolean mustLast, double leastReadsPerSecond) {
    /** Without TLS a front takes twice the CPU that it saves the loop, so it is a last resort. */
    private static final double PLAIN_LOAD = 0.9;

    /** Nothing, so that a test with a few sockets can reach the fronts on any machine. */
    static final Gate OPEN = new Gate(System::nanoTime, Pace.LOADED_FROM, false, 0);

    /** That it computes, and that its clients' packets are enough for a front to save much. */
    static Gate by(LongSupplier threadCpuNanos, boolean hasTls) {
      return new Gate(
          threadCpuNanos, hasTls ? Pace.LOADED_FROM : PLAIN_LOAD, !hasTls, READS_PER_FRONT);
    }

    boolean opensAt(double load, double readsPerSecond) {
      return load > leastLoad && readsPerSecond >= leastReadsPerSecond;
    }

    /** The load is that of the loop and its fronts together. */
    boolean closesAt(double load, double readsPerSecond) {
      return load < leastLoad || readsPerSecond < FEW_READS * leastReadsPerSecond;
    }
  }

  /** The node's side of one front. */
  static final class Link {
    final Front front;

    /** Its connections, but for those that have been recalled. */
    private final Set<AcceptedConnection> staying = new LinkedHashSet<>();

    /** With those. */
    private int sockets;

    private long askedAt = NOT_ASKED;

    // Its last answer.
    private double load;
    private long waitNanos;
    private long busyNanos;

    private Link(Front front) {
      this.front = front;
    }

    /** It leaves at the end of the turn. */
    void order(Runnable order) {
      front.fromNode.add(order);
    }

    /** Asks for at most so many of its sockets, those that it has had longest. */
    void recall(int most) {
      staying.stream().limit(Math.max(0, most)).toList().forEach(AcceptedConnection::recall);
    }

    void onRecalled(AcceptedConnection connection) {
      staying.remove(connection);
    }

    void onLeft(AcceptedConnection connection) {
      staying.remove(connection);
      sockets--;
    }

    private void ask() {
      if (askedAt == NOT_ASKED) {
        askedAt = System.nanoTime();
        order(this::answer);
      }
    }

    /** On the front. */
    private void answer() {
      double frontsLoad = front.coreUse.load();
      long frontsWaitNanos = front.waitNanos();
      long frontsBusyNanos = front.loop.busyNanos();
      front.toNode.add(
          () -> {
            askedAt = NOT_ASKED;
            load = frontsLoad;
            waitNanos = frontsWaitNanos;
            busyNanos = frontsBusyNanos;
          });
    }

    /** A front that does not answer is not reading either. */
    private long waitNanos(long now) {
      return sockets == 0 ? 0 : waitNanos + (askedAt == NOT_ASKED ? 0 : now - askedAt);
    }
  }

  /** Of the node's loop. */
  final CoreUse coreUse;

  private final NettyLoop loop;
  private final Gate gate;
  final List<Link> links = new ArrayList<>();

  /** The sum of the loads of the node's loop and its fronts, averaged. */
  private double meanLoad;

  /** Its clients' reads a second, likewise. */
  private double meanReads;

  /** Of the fronts alone, over a shorter time. */
  private double frontsLoad;

  /** The first so many are used. It falls only once all sockets are back. */
  private int used = 1;

  private int movesLeft = MOVES;
  private boolean isSurveying;
  private boolean isStopped;

  Fronts(NodeSockets node, int count, BufferLimits limits, Consumer<Throwable> onFailure) {
    this.loop = node.loop;
    this.coreUse = new CoreUse(loop::load, node.gate.threadCpuNanos());
    this.gate = node.gate;
    while (links.size() < count) {
      links.add(new Link(new Front(node, count, limits, onFailure)));
    }
  }

  boolean takeAnother() {
    return movesLeft > 0 && areWanted();
  }

  private boolean areWanted() {
    double first = gate.mustLast ? coreUse.lately() : coreUse.load();
    double load = isSurveying ? coreUse.load() / RELIEVED : first;
    return !isStopped && loop.isLoaded() && gate.opensAt(load, loop.clientReadsPerSecond());
  }

  /** Uses at least so many, if it has them. */
  void use(double fronts) {
    used = Math.max(used, (int) Math.min(Math.ceil(fronts), links.size()));
  }

  /** Gives it to the front that has the fewest. */
  Link assign(AcceptedConnection connection) {
    use(loop.clientReadsPerSecond() / READS_PER_FRONT);
    Link chosen = links.get(0);
    for (Link link : links.subList(0, used)) {
      chosen = link.sockets < chosen.sockets ? link : chosen;
    }
    chosen.staying.add(connection);
    chosen.sockets++;
    movesLeft--;
    meanLoad = Math.max(meanLoad, 2 * gate.leastLoad);
    meanReads = Math.max(meanReads, gate.leastReadsPerSecond);
    surveySoon();
    return chosen;
  }

  private void surveySoon() {
    if (!isSurveying) {
      isSurveying = true;
      loop.schedule(SURVEY_NANOS, this::survey);
    }
  }

  private void survey() {
    isSurveying = false;
    movesLeft = MOVES;
    List<Link> busy = links.stream().filter(it -> it.sockets > 0).toList();
    if (busy.isEmpty()) {
      used = 1;
      frontsLoad = 0;
      return;
    }
    double load = busy.stream().mapToDouble(it -> it.load).sum();
    frontsLoad += (load - frontsLoad) / SURVEYS_OF_FRONTS_LOAD;
    meanLoad += (coreUse.load() + load - meanLoad) / SURVEYS_REMEMBERED;
    meanReads += (loop.clientReadsPerSecond() - meanReads) / SURVEYS_REMEMBERED;
    use(Math.max(loop.clientReadsPerSecond() / READS_PER_FRONT, frontsLoad / LOAD_PER_FRONT));
    // What a front has over its share comes back, and moves on if the loop is still loaded.
    int staying = busy.stream().mapToInt(it -> it.staying.size()).sum();
    boolean isCalm = gate.closesAt(meanLoad, meanReads) && !areWanted();
    int share = isCalm ? 0 : staying / used + staying / used / UNEVEN_DIVISOR + 1;
    for (Link link : busy) {
      link.recall(Math.min(link.staying.size() - share, RECALLS));
      link.ask();
    }
    surveySoon();
  }

  /** How many each front has. */
  List<Integer> sockets() {
    return links.stream().map(it -> it.sockets).toList();
  }

  /** As each last said. */
  List<Long> busyNanos() {
    return links.stream().map(it -> it.busyNanos).toList();
  }

  /** Takes what they have sent. */
  void collect() {
    for (Link link : links) {
      link.front.toNode.collect();
    }
  }

  /** Sends them the turn's orders, and their credit. */
  void post() {
    for (Link link : links) {
      link.front.credit.repayThrough(link.front.fromNode);
      link.front.fromNode.post();
    }
  }

  /** Whether any order waits for the end of a turn. */
  boolean haveOrders() {
    for (Link link : links) {
      if (link.front.fromNode.hasUnposted()) {
        return true;
      }
    }
    return false;
  }

  /** For how long the longest-waiting socket on any of them has gone unread. */
  long waitNanos() {
    long now = System.nanoTime();
    long longest = 0;
    for (Link link : links) {
      longest = Math.max(longest, link.waitNanos(now));
    }
    return longest;
  }

  /** They write what they were sent, and close their sockets. Those on their way back arrive. */
  void stop() {
    isStopped = true;
    post();
    long began = System.nanoTime();
    while (links.stream().anyMatch(it -> it.sockets > it.staying.size())
        && System.nanoTime() - began < STOP_NANOS) {
      collect();
      LockSupport.parkNanos(Clock.MILLISECOND);
    }
    links.forEach(link -> link.front.loop.stop());
    collect();
  }
}
