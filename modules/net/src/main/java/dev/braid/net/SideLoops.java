package dev.braid.net;

import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a node's {@link SideLoop}s have threads: those with much to do, while the node's
 * own is nearly full. It runs on the node's loop. See journal/log-threads.md.
 */
public final class SideLoops {
  /** Where the loops run. Only tests want any but the first. */
  public enum Placing {
    BY_LOAD,
    APART,
    /** They move to and fro at random, about ten times a second. */
    RESTLESS
  }

  private static final Logger LOG = LoggerFactory.getLogger(SideLoops.class);
  private static final long SURVEY_NANOS = 50 * Clock.MILLISECOND;

  /** Loads are averaged over about so many of those: fronts go first, and a burst moves nothing. */
  private static final int SURVEYS_TO_LEAVE = 4;

  /** And over so many, so that a lull brings nothing back. */
  private static final int SURVEYS_TO_RETURN = 20;

  /**
   * A loop is worth a thread only once the node's takes so much of a core. Before that, another
   * thread only adds wake-ups. Much later, its clients already wait to be read after each stall.
   */
  private static final double LEAST_NODES_LOAD = 0.75;

  /** And the loop itself must take so much. */
  private static final double LEAST_LOAD = 0.1;

  /**
   * A loop that is apart stays, while it would be worth a thread with this much more load. It is
   * small, since the two threads' wake-ups add to their loads too.
   */
  private static final double STAYING_FACTOR = 1.1;

  /**
   * While a loop is so far behind, no client is read. So its queue is short, and what waits does so
   * in the kernel, where principals are served in turn.
   */
  private static final long CLIENTS_LAG_NANOS = 5 * Clock.MILLISECOND;

  /** Past this, peers are not read either. The node has then stalled, as if it had one thread. */
  private static final long PEERS_LAG_NANOS = Clock.SECOND;

  private static final long HELD_POLL_NANOS = Clock.MILLISECOND / 2;
  private static final long STOP_MILLIS = 3_000;

  /** A share of a core, by a clock that stands while it is idle. */
  private static final class Load {
    private final LongSupplier clock;
    private long sampled;
    double lately;
    double usually;

    Load(LongSupplier clock) {
      this.clock = clock;
    }

    void restart() {
      sampled = clock.getAsLong();
      lately = 0;
      usually = 0;
    }

    void sample(long elapsedNanos) {
      long now = clock.getAsLong();
      double share = (double) (now - sampled) / elapsedNanos;
      sampled = now;
      lately += (share - lately) / SURVEYS_TO_LEAVE;
      usually += (share - usually) / SURVEYS_TO_RETURN;
    }
  }

  private record Side(SideLoop loop, Load load) {}

  private final NettyLoop node;
  private final Load nodesLoad;
  private final Consumer<Throwable> onFailure;
  private final List<Side> sides = new ArrayList<>();
  private Placing placing = Placing.BY_LOAD;
  private boolean isSurveying;
  private long surveyedAt;
  private long lagNanos;
  private boolean isPolling;

  SideLoops(NettyLoop node, LongSupplier threadCpuNanos, Consumer<Throwable> onFailure) {
    this.node = node;
    this.nodesLoad = new Load(threadCpuNanos);
    this.onFailure = onFailure;
  }

  /** It is at home, until the node's next turn at least. */
  public SideLoop add() {
    SideLoop loop = new SideLoop("braid-log-" + (sides.size() + 1), node, onFailure);
    sides.add(new Side(loop, new Load(loop::workedNanos)));
    return loop;
  }

  public void setPlacing(Placing value) {
    placing = value;
  }

  /** As each of the node's turns begins. */
  void beginTurn() {
    lagNanos = 0;
    for (Side side : sides) {
      lagNanos = Math.max(lagNanos, side.loop.lagNanos());
    }
    if (holdsClients() && !isPolling) {
      isPolling = true;
      node.schedule(HELD_POLL_NANOS, () -> isPolling = false);
    }
    if (!isSurveying && !sides.isEmpty() && needsSurvey()) {
      nodesLoad.restart();
      sides.forEach(it -> it.load.restart());
      surveySoon();
    }
  }

  /** The node then takes another turn soon, though it seems to have nothing to do. */
  boolean holdsClients() {
    return lagNanos > CLIENTS_LAG_NANOS;
  }

  boolean holdsPeers() {
    return lagNanos > PEERS_LAG_NANOS;
  }

  private boolean needsSurvey() {
    return node.isLoaded() || placing != Placing.BY_LOAD || areAnyApart();
  }

  private boolean areAnyApart() {
    for (Side side : sides) {
      if (side.loop.isApart()) {
        return true;
      }
    }
    return false;
  }

  private void surveySoon() {
    isSurveying = true;
    surveyedAt = System.nanoTime();
    node.schedule(SURVEY_NANOS, this::survey);
  }

  private void survey() {
    long elapsed = System.nanoTime() - surveyedAt;
    nodesLoad.sample(elapsed);
    sides.forEach(it -> it.load.sample(elapsed));
    switch (placing) {
      case BY_LOAD -> placeByLoad();
      case APART -> sides.forEach(it -> it.loop.sendApart());
      case RESTLESS -> sides.forEach(it -> moveAtRandom(it.loop));
    }
    isSurveying = false;
    if (needsSurvey()) {
      surveySoon();
    }
  }

  private void placeByLoad() {
    busiest(it -> !it.loop.isApart() && isWorthAThread(it.load.lately, nodesLoad.lately))
        .ifPresent(this::sendApart);
    busiest(it -> it.loop.isStaying() && !mayStay(it.load.usually, nodesLoad.usually))
        .ifPresent(this::recall);
  }

  /** The node's load is without the loop's. */
  static boolean mayStay(double load, double nodesLoad) {
    return isWorthAThread(STAYING_FACTOR * load, STAYING_FACTOR * (nodesLoad + load));
  }

  /** The node's load is with the loop's. */
  static boolean isWorthAThread(double load, double nodesLoad) {
    return load > LEAST_LOAD && nodesLoad > LEAST_NODES_LOAD;
  }

  private Optional<Side> busiest(Predicate<Side> among) {
    return sides.stream().filter(among).max(Comparator.comparingDouble(it -> it.load.lately));
  }

  /** The node's averages lose or gain its load at once, so that the next survey moves no other. */
  private void sendApart(Side side) {
    LOG.debug("a loop with {} of the node's {} goes apart", side.load.lately, nodesLoad.lately);
    nodesLoad.lately -= side.load.lately;
    nodesLoad.usually = nodesLoad.lately;
    side.load.usually = side.load.lately;
    side.loop.sendApart();
  }

  private void recall(Side side) {
    LOG.debug("a loop with {} comes back to the node's {}", side.load.usually, nodesLoad.usually);
    nodesLoad.usually += side.load.usually;
    side.load.lately = side.load.usually;
    side.loop.recall();
  }

  private static void moveAtRandom(SideLoop loop) {
    if (ThreadLocalRandom.current().nextBoolean()) {
      loop.sendApart();
    } else {
      loop.recall();
    }
  }

  /** Sends them what the node has for them. */
  void post() {
    for (Side side : sides) {
      side.loop.post();
    }
  }

  boolean haveUnposted() {
    for (Side side : sides) {
      if (side.loop.hasUnposted()) {
        return true;
      }
    }
    return false;
  }

  List<Long> busyNanos() {
    return sides.stream().map(it -> it.loop.busyNanos()).toList();
  }

  void stop() {
    sides.forEach(it -> it.loop.stop(STOP_MILLIS));
  }
}
