package dev.braid.bench.load;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Clients.Reader;
import dev.braid.bench.driver.Clients.Received;
import dev.braid.bench.driver.Clients.Sink;
import dev.braid.bench.history.HistoryWriter;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.Workload.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One process's share of every group's workers. Workers are numbered through the whole run. */
final class Crew implements Role {
  private static final int REREADERS = 4;
  private static final int REHEARSED = 20_000;

  private final Plan plan;
  private final Clients clients;
  private final HistoryWriter history;
  private final List<Group> groups;
  private final Set<String> hotKeys;
  private final Map<Integer, Hand> hands = new ConcurrentHashMap<>();

  private final AtomicInteger faults = new AtomicInteger();

  private volatile boolean finished;
  private volatile RunClock clock = new RunClock(0);

  Crew(Plan plan, int index, Clients clients, HistoryWriter history) {
    this.plan = plan;
    this.clients = clients;
    this.history = history;
    groups = new ArrayList<>(plan.workload().groups());
    groups.add(
        new Group(
            Group.REREAD,
            REREADERS * plan.crews(),
            Workload.Handler.plain(0),
            Double.POSITIVE_INFINITY,
            List.of()));
    int numbered = 0;
    for (int group = 0; group < groups.size(); group++) {
      for (int i = 0; i < groups.get(group).workers(); i++, numbered++) {
        if (numbered % plan.crews() == index) {
          hands.put(numbered, new Hand(numbered, group));
        }
      }
    }
    hotKeys = Set.copyOf(plan.hotKeys());
    rehearse();
    List<Hand> onTime =
        hands.values().stream()
            .filter(hand -> groups.get(hand.group).startAtSeconds() == null)
            .toList();
    onTime.forEach(Hand::join);
    onTime.forEach(Hand::awaitReady);
  }

  /** A handler's first calls would otherwise take a thousand times what the workload says. */
  private void rehearse() {
    Sink handler =
        new Hand(-1, 0).handler(new HistoryWriter(), new Pace(Workload.Handler.plain(1)));
    Payloads payloads = new Payloads(plan.workload().traffic(), new SplittableRandom(0));
    for (int i = 0; i < REHEARSED; i++) {
      String key = plan.keys().get(i % plan.keys().size());
      handler.handle(
          List.of(new Received(key, Send.subKey(i), payloads.make(i, i, clock.now()), i, i, i)));
    }
  }

  @Override
  public void start(RunClock started) {
    clock = started;
    for (int number = 0; number < plan.workload().groups().size(); number++) {
      Group group = groups.get(number);
      List<Hand> members = handsOf(number);
      if (group.startAtSeconds() != null) {
        at(Time.ofSeconds(group.startAtSeconds()), () -> members.forEach(Hand::join));
      }
      for (Workload.Pause pause : group.pauses()) {
        at(Time.ofSeconds(pause.atSeconds()), () -> members.forEach(hand -> hand.addPauses(1)));
        at(Time.ofSeconds(pause.endSeconds()), () -> members.forEach(hand -> hand.addPauses(-1)));
      }
    }
  }

  private List<Hand> handsOf(int group) {
    return hands.values().stream().filter(hand -> hand.group == group).toList();
  }

  private void at(long time, Runnable task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              clock.sleepUntil(time);
              task.run();
            });
  }

  @Override
  public void obey(Instruction instruction) {
    Hand victim = hands.get(instruction.worker());
    long until = instruction.nanos() == Time.NEVER ? Time.NEVER : clock.now() + instruction.nanos();
    if (instruction.verb() == Instruction.Verb.REREAD) {
      at(clock.now(), () -> handsOf(groups.size() - 1).forEach(Hand::join));
    } else if (victim != null && instruction.verb() == Instruction.Verb.KILL_WORKER) {
      victim.kill();
      at(until, victim::join);
    } else if (victim != null && instruction.verb() == Instruction.Verb.FREEZE_WORKER) {
      at(clock.now(), () -> victim.freeze(until));
    } else if (victim != null && instruction.verb() == Instruction.Verb.SLOW_CALL) {
      victim.nextCallNanos.set(instruction.nanos());
    }
  }

  @Override
  public synchronized Status status() {
    Map<Integer, Long> delivered = new HashMap<>();
    Map<Integer, Status.Busy> busiest = new HashMap<>();
    Histogram hot = new Histogram(2);
    Histogram quiet = new Histogram(2);
    for (Hand hand : hands.values()) {
      hand.interval = hand.hotMicros.getIntervalHistogram(hand.interval, false);
      hot.add(hand.interval);
      hand.interval = hand.quietMicros.getIntervalHistogram(hand.interval, false);
      quiet.add(hand.interval);
      long handled = hand.handled.get();
      delivered.merge(hand.group, handled, Long::sum);
      if (hand.reader != null) {
        busiest.merge(
            hand.group,
            new Status.Busy(hand.number, handled - hand.reported),
            Status.Busy::orBusier);
      }
      hand.reported = handled;
    }
    return new Status(
        0, 0, 0, 0, 0, 0, delivered, busiest, p99(hot), p99(quiet), faults.get(), null);
  }

  private static double p99(Histogram micros) {
    return micros.getValueAtPercentile(99) / 1e3;
  }

  @Override
  public void finish() {
    finished = true;
  }

  /** A place in a group, which one worker after another may fill. */
  private final class Hand {
    private final int number;
    private final int group;
    private final AtomicLong handled = new AtomicLong();
    private final AtomicLong nextCallNanos = new AtomicLong();
    private final Recorder hotMicros = new Recorder(2);
    private final Recorder quietMicros = new Recorder(2);
    private volatile Reader reader;
    private volatile long frozenUntil = -Time.NEVER;
    private long reported;
    private Histogram interval;
    private int pauses;

    Hand(int number, int group) {
      this.number = number;
      this.group = group;
    }

    synchronized void join() {
      if (reader != null) {
        return;
      }
      Group settings = groups.get(group);
      boolean freezable =
          plan.workload().faults().stream()
              .anyMatch(
                  fault ->
                      fault.action() == Fault.Action.PAUSE
                          && fault
                              .aim()
                              .equals(new Fault.Aim(Fault.Victim.WORKER, settings.name())));
      reader =
          clients.reader(
              settings,
              Plan.workerName(number),
              freezable,
              handler(history, new Pace(settings.handler())));
      if (pauses > 0) {
        reader.setPaused(true);
      }
    }

    Sink handler(HistoryWriter history, Pace pace) {
      return batch -> {
        long began = System.nanoTime();
        long now = began - clock.origin();
        Sighting[] sightings = new Sighting[batch.size()];
        for (int i = 0; i < sightings.length; i++) {
          sightings[i] = sight(batch.get(i), now + i);
        }
        if (nextCallNanos.get() > 0) {
          sleepIfChosen(nextCallNanos.getAndSet(0));
        }
        pace.spend(began, sightings.length);
        long end = clock.now();
        for (Sighting sighting : sightings) {
          history.record(sighting.endedAt(end));
        }
        while (finished) {
          // The history may have missed this call, so no other worker may get what follows it.
          LockSupport.park();
        }
        handled.addAndGet(sightings.length);
        if (now < frozenUntil) {
          clock.sleepUntil(frozenUntil);
        }
      };
    }

    /** Of concurrent calls that saw a {@code slow-call} fault, only one is handed its length. */
    private void sleepIfChosen(long nanos) {
      if (nanos > 0) {
        faults.incrementAndGet();
        Time.sleep(nanos);
      }
    }

    private Sighting sight(Received message, long now) {
      byte[] payload = message.payload();
      if (group < groups.size() - 1) {
        (hotKeys.contains(message.key()) ? hotMicros : quietMicros)
            .recordValue(Math.max(0, now - Payloads.scheduled(payload)) / 1_000);
      }
      return new Sighting(
          Payloads.order(payload),
          Payloads.serial(payload),
          group,
          number,
          now,
          now,
          message.lane(),
          message.offset(),
          message.id(),
          Payloads.digest(message.key(), message.subKey(), payload));
    }

    void awaitReady() {
      reader.awaitReady();
    }

    synchronized void addPauses(int change) {
      pauses += change;
      if (reader != null) {
        reader.setPaused(pauses > 0);
      }
    }

    synchronized void kill() {
      if (reader != null) {
        reader.abort();
        faults.incrementAndGet();
        reader = null;
      }
    }

    void freeze(long until) {
      Reader frozen = reader;
      if (frozen != null) {
        frozenUntil = until;
        faults.incrementAndGet();
        frozen.freeze(() -> clock.sleepUntil(until));
      }
    }
  }
}
