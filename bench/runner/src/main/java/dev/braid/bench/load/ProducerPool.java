package dev.braid.bench.load;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Clients.Routing;
import dev.braid.bench.driver.Clients.Sender;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** One generator's producers: awake, asleep, and on their way in or out. Used from its thread. */
final class ProducerPool {
  /** How many producers dial at once, to stay within the brokers' accept queues. */
  private static final int DIALLING = 100;

  /** Hears how every producer's sends end, on any thread. */
  interface Outcomes {
    void settle(Member producer, long ticket, Send.Outcome outcome, int id);
  }

  /** A producer. */
  static final class Member {
    final int id;
    final Sender sender;
    volatile boolean killed;

    private Member(int id, Clients clients, Outcomes outcomes) {
      this.id = id;
      this.sender =
          clients.sender((ticket, outcome, saved) -> outcomes.settle(this, ticket, outcome, saved));
    }
  }

  private final Plan plan;
  private final Clients clients;
  private final Outcomes outcomes;
  private final SplittableRandom random;
  private final AtomicInteger nextId;
  private final Deque<Member> awake = new ArrayDeque<>();
  private final List<Member> asleep = new ArrayList<>();
  private final Queue<Member> arriving = new ConcurrentLinkedQueue<>();
  private final Queue<Member> replacing = new ConcurrentLinkedQueue<>();
  private final Set<Member> open = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Routing> ofClosed = new AtomicReference<>();
  private final long wakeAt;
  private long restartAt;

  ProducerPool(
      Plan plan, int generator, Clients clients, Outcomes outcomes, SplittableRandom random) {
    this.plan = plan;
    this.clients = clients;
    this.outcomes = outcomes;
    this.random = random;
    Workload.Producers producers = plan.workload().producers();
    nextId = new AtomicInteger(generator);
    wakeAt = Time.ofSeconds(producers.wakeAtSeconds());
    restartAt = afterRestartGap(-Time.ofSeconds(plan.workload().warmupSeconds()));
    awake.addAll(connect(plan.shareOf(producers.count() - producers.sleepers(), generator)));
    asleep.addAll(connect(plan.shareOf(producers.sleepers(), generator)));
  }

  private List<Member> connect(int count) {
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < count + DIALLING; i++) {
      if (i >= DIALLING) {
        members.get(i - DIALLING).sender.awaitReady();
      }
      if (i < count) {
        members.add(dial());
      }
    }
    open.addAll(members);
    return members;
  }

  private Member dial() {
    return new Member(nextId.getAndAdd(plan.generators()), clients, outcomes);
  }

  /** Tries for as long as it takes, since a workload may have the whole cluster down. */
  private Member successor() {
    while (true) {
      Member member = dial();
      try {
        member.sender.awaitReady();
        open.add(member);
        return member;
      } catch (RuntimeException downForNow) {
        member.sender.abort();
        Time.sleep(Time.SECOND);
      }
    }
  }

  List<Member> sleepers() {
    return asleep;
  }

  /** Whose turn it is to take an order, or null if all are dead. */
  Member next(long now) {
    if (now >= wakeAt && !asleep.isEmpty()) {
      asleep.forEach(awake::addFirst);
      asleep.clear();
    }
    for (; now >= restartAt; restartAt = afterRestartGap(restartAt)) {
      Thread.ofPlatform().daemon().start(() -> replacing.add(successor()));
    }
    for (Member member; (member = replacing.poll()) != null; awake.addFirst(member)) {
      retire(awake.poll());
    }
    for (Member member; (member = arriving.poll()) != null; ) {
      awake.addFirst(member);
    }
    Member member = awake.poll();
    if (member != null) {
      awake.add(member);
    }
    return member;
  }

  private long afterRestartGap(long time) {
    double rate = plan.workload().producers().restartsPerSecond() / plan.generators();
    return rate == 0 ? Time.NEVER : time + Time.ofSeconds(random.nextExponential() / rate);
  }

  /** It takes no new orders, and is closed once those that it has are over. */
  private void retire(Member member) {
    if (member != null) {
      Thread.startVirtualThread(
          () -> {
            Time.sleep(Time.ofSeconds(plan.workload().traffic().orderSpanMillis() / 1e3 + 2));
            member.sender.close();
            forget(member);
          });
    }
  }

  /**
   * Its orders die with it. Another takes its place after a while, unless that is {@link
   * Time#NEVER}.
   */
  void kill(Member member, long replaceAfter) {
    member.killed = true;
    awake.remove(member);
    member.sender.abort();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              forget(member);
              if (replaceAfter != Time.NEVER) {
                Time.sleep(replaceAfter);
                arriving.add(successor());
              }
            });
  }

  private void forget(Member member) {
    if (open.remove(member)) {
      ofClosed.accumulateAndGet(member.sender.routing(), Routing::sum);
    }
  }

  /** Stops every producer, from any thread, and adds up their counts. */
  Routing abortAll() {
    for (Member member : open) {
      forget(member);
      member.sender.abort();
    }
    return ofClosed.get();
  }
}
