package dev.braid.bench.load;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Clients.Routing;
import dev.braid.bench.history.HistoryWriter;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.ProducerPool.Member;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Sends a share of the traffic in an open loop: on schedule, whatever became of earlier sends. */
final class Generator implements Role {
  /** Waking for each message would cost more than sending it. The delay is counted as lag. */
  private static final long LEAST_SLEEP = 600_000;

  private final Plan plan;
  private final HistoryWriter history;
  private final ProducerPool producers;
  private final Schedule schedule;
  private final Payloads payloads;
  private final Queue<Instruction> kills = new ConcurrentLinkedQueue<>();
  private final AtomicInteger killed = new AtomicInteger();
  private final AtomicLong sent = new AtomicLong();
  private final LongAdder settled = new LongAdder();
  private final LongAdder acked = new LongAdder();
  private final LongAdder ackedBytes = new LongAdder();
  private final Tickets tickets = new Tickets();
  private final Schedule.Event first;
  private long serial;
  private long reported;
  private long reportedAt;
  private volatile boolean sending = true;
  private volatile Routing routing;
  private volatile RunClock clock;
  private volatile boolean settledTwice;

  Generator(Plan plan, int index, Clients clients, HistoryWriter history) {
    this.plan = plan;
    this.history = history;
    SplittableRandom random =
        new SplittableRandom(plan.workload().seed() * 1_000_003 + index).split();
    serial = index;
    producers = new ProducerPool(plan, index, clients, this::settle, random.split());
    payloads = new Payloads(plan.workload().traffic(), random.split());
    schedule = new Schedule(plan, index, random.split());
    producers.sleepers().forEach(schedule::addFor);
    first = schedule.next();
  }

  @Override
  public void start(RunClock started) {
    clock = started;
    Thread.ofPlatform()
        .name("generator")
        .priority(Thread.MAX_PRIORITY)
        .daemon()
        .start(
            () -> {
              for (Schedule.Event event = first;
                  event != null && sending;
                  event = schedule.next()) {
                long early = event.at() - clock.now();
                if (early > 0) {
                  Time.sleep(Math.max(early, LEAST_SLEEP));
                }
                send(event);
              }
              sending = false;
            });
  }

  /** Under the lock, so that none begins once a run that was stopped early is finishing. */
  private synchronized void send(Schedule.Event event) {
    Member producer = schedule.producerOf(event, producers);
    if (!sending || producer == null || producer.killed) {
      return;
    }
    long number = serial += plan.generators();
    String key = plan.keys().get(event.key());
    String subKey = Send.subKey(event.order());
    byte[] payload = payloads.make(event.order(), number, event.at());
    int digest = Payloads.digest(key, subKey, payload);
    sent.incrementAndGet();
    long ticket = tickets.issue(event, number, digest, payload.length, clock.now());
    producer.sender.send(key, subKey, payload, ticket);
    // The victim is whoever has just sent, so that it dies with a write in flight.
    Instruction kill = kills.poll();
    if (kill != null) {
      producers.kill(producer, kill.nanos());
      killed.incrementAndGet();
    }
  }

  private void settle(Member producer, long ticket, Send.Outcome outcome, int id) {
    boolean inDoubtAtKill = producer.killed && outcome != Send.Outcome.ACKED;
    int size = tickets.sizeOf(ticket);
    Send send =
        tickets.redeem(
            ticket, producer.id, clock.now(), inDoubtAtKill ? Send.Outcome.KILLED : outcome, id);
    if (send == null) {
      settledTwice = true;
      return;
    }
    history.record(send);
    if (outcome == Send.Outcome.ACKED) {
      acked.increment();
      ackedBytes.add(size);
    }
    settled.increment();
  }

  @Override
  public void obey(Instruction instruction) {
    if (instruction.verb() == Instruction.Verb.KILL_PRODUCER) {
      kills.add(instruction);
    }
  }

  @Override
  public Status status() {
    if (settledTwice) {
      // Not where it is found, since a client would catch it.
      throw new IllegalStateException("a producer has answered one send twice");
    }
    int more = sending ? 1 : 0;
    long answered = settled.sum();
    long saved = acked.sum();
    long now = System.nanoTime();
    double rate = (saved - reported) / Time.seconds(now - reportedAt);
    reported = saved;
    reportedAt = now;
    return new Status(
        more,
        sent.get(),
        answered,
        saved,
        ackedBytes.sum(),
        rate,
        Map.of(),
        Map.of(),
        0,
        0,
        killed.get(),
        routing);
  }

  @Override
  public void finish() {
    sending = false;
    synchronized (this) {
      routing = producers.abortAll();
    }
    for (int tries = 0; tries < 500 && settled.sum() < sent.get(); tries++) {
      Time.sleep(10 * Time.MILLISECOND);
    }
  }
}
