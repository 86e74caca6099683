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
 * Decides which loop has each client's socket. While the node's loop is loaded, a socket that it
 * comes to read moves to a {@link Front}. No more fronts are used than the load needs, since one
 * that has little to do wakes for every packet. All sockets come back once the node's loop could do
 * the fronts' work too. It runs on that loop. See journal/fronts.md.
 */
final class Fronts {
  /** How often fronts that have sockets are asked how they are. */
  private static final long SURVEY_NANOS = 20 * Clock.MILLISECOND;

  /** The load is averaged over about so many of those, so that a lull brings nothing back. */
  private static final int SURVEYS_REMEMBERED = 50;

  /** From each front, in a survey. Taking them back is about a millisecond of the loop. */
  private static final int RECALLS = 128;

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

  /** What a loaded loop must also show, before its sockets move. */
  record Gate(LongSupplier threadCpuNanos, double leastReadsPerSecond) {
    /** Nothing, so that a test with a few sockets can reach the fronts on any machine. */
    static final Gate OPEN = new Gate(System::nanoTime, 0);

    /** That it computes, and that its clients' packets are enough for a front to save much. */
    static Gate by(LongSupplier threadCpuNanos) {
      return new Gate(threadCpuNanos, READS_PER_FRONT);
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
  private final double leastReads;
  final List<Link> links = new ArrayList<>();

  /** The sum of the loads of the node's loop and its fronts, averaged. */
  private double meanLoad;

  /** Its clients' reads a second, likewise. */
  private double meanReads;

  /** Of the fronts alone, over a shorter time. */
  private double frontsLoad;

  /** The first so many are used. It falls only once all sockets are back. */
  private int used = 1;

  private boolean isSurveying;
  private boolean isStopped;

  Fronts(NodeSockets node, int count, BufferLimits limits, Consumer<Throwable> onFailure) {
    this.loop = node.loop;
    this.coreUse = new CoreUse(loop::load, node.gate.threadCpuNanos());
    this.leastReads = node.gate.leastReadsPerSecond();
    while (links.size() < count) {
      links.add(new Link(new Front(node, count, limits, onFailure)));
    }
  }

  boolean areWanted() {
    return !isStopped
        && loop.isLoaded()
        && loop.clientReadsPerSecond() >= leastReads
        && coreUse.load() > (isSurveying ? Pace.LOADED_UNTIL : Pace.LOADED_FROM);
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
    meanLoad = Math.max(meanLoad, 1);
    meanReads = Math.max(meanReads, leastReads);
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
    boolean isCalm = (meanLoad < Pace.LOADED_FROM || meanReads < leastReads / 2) && !areWanted();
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
