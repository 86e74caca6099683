package dev.braid.audit.check;

import static dev.braid.audit.history.History.MILLISECOND;
import static dev.braid.audit.history.History.SECOND;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Fault;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Hiccup;
import dev.braid.audit.history.Event.Sent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Promises 5 and 6. The p99 is that of each second by itself, so a long calm hides nothing. */
final class Timing {
  private static final long QUIET = 50 * MILLISECOND;

  /** Connecting, and compiling on both sides. It is reported, and not held to promise 6. */
  private static final long WARM_UP = 5 * SECOND;

  private static final long ENDLESS = Integer.MAX_VALUE;

  private static final String ROW = "%6s %-22s %10s %10s %12s %8s %7s";

  private final Facts facts;
  private final Verdict verdict;
  private final boolean judged;
  private final Excuses excuses;
  private final List<Hiccup> hiccups;
  private final long start;
  private final long end;

  /** By the time of the call. */
  private final NavigableMap<Long, Sent> saved = new TreeMap<>();

  Timing(Facts facts, Verdict verdict, boolean judged) {
    this.facts = facts;
    this.verdict = verdict;
    this.judged = judged;
    this.excuses = new Excuses(facts);
    this.hiccups = facts.history().all(Hiccup.class);
    this.start = facts.sent().values().stream().mapToLong(Sent::called).min().orElse(0);
    this.end = facts.sent().values().stream().mapToLong(Sent::called).max().orElse(0);
    facts.sent().values().stream()
        .filter(it -> it.answer() == Answer.SAVED)
        .forEach(it -> saved.put(it.called(), it));
  }

  void check() {
    NavigableMap<Long, String> phases = new TreeMap<>();
    phases.put(start, "warm-up");
    phases.put(start + WARM_UP, "warmed up");
    for (Fault fault : facts.history().all(Fault.class)) {
      phases.put(fault.from() - Excuses.LEAD, fault.name() + " " + fault.nodes());
    }
    verdict.note("times in ms; 'quiet' is the worst second's p99 of the keys that nothing excuses");
    verdict.note(
        ROW.formatted(
            "second", "phase", "worst wait", "quiet ack", "quiet deliv.", "bad secs", "hiccup"));
    facts.sent().values().stream()
        .collect(groupingBy(it -> phases.floorKey(it.called()), TreeMap::new, toList()))
        .forEach((from, sends) -> checkPhase(from, phases.get(from), sends));
  }

  private void checkPhase(long from, String name, List<Sent> sends) {
    Map<Long, List<Sent>> quiet = new TreeMap<>();
    for (Sent sent : sends) {
      if (excuses.isInOutage(sent)) {
        continue;
      }
      if (judged) {
        verdict.require(Rule.BRIEF, waitOf(sent) <= Excuses.FAILOVER, () -> sent);
      }
      if (!sent.hot() && !excuses.isInFailover(sent)) {
        quiet.computeIfAbsent((sent.called() - start) / SECOND, _ -> new ArrayList<>()).add(sent);
      }
    }
    long worstAck = 0;
    long worstDelivery = 0;
    int badSeconds = 0;
    for (Map.Entry<Long, List<Sent>> second : quiet.entrySet()) {
      long ack = p99(second.getValue().stream().mapToLong(Timing::quietWaitOf));
      long delivery = deliveryP99(second.getValue());
      boolean held = ack < QUIET && delivery < QUIET;
      worstAck = Math.max(worstAck, ack);
      worstDelivery = Math.max(worstDelivery, delivery);
      badSeconds += held ? 0 : 1;
      if (judged && from != start) {
        verdict.require(
            Rule.QUIET,
            held,
            () -> "second %d: %d us, %d us".formatted(second.getKey(), ack, delivery));
      }
    }
    verdict.note(
        ROW.formatted(
            (from - start) / SECOND,
            name,
            sends.stream().mapToLong(this::waitOf).max().orElse(0) / MILLISECOND,
            worstAck / MILLISECOND,
            worstDelivery / MILLISECOND,
            badSeconds + "/" + quiet.size(),
            longestHiccup(from, sends.getLast().called()) / MILLISECOND));
  }

  private long deliveryP99(List<Sent> sends) {
    return facts.firsts().entrySet().stream()
        .filter(group -> group.getKey().timed())
        .mapToLong(
            group ->
                p99(
                    sends.stream()
                        .filter(sent -> sent.answer() == Answer.SAVED)
                        .mapToLong(sent -> delayOf(sent, group.getValue().get(sent.serial())))))
        .max()
        .orElse(0);
  }

  private long longestHiccup(long from, long until) {
    return hiccups.stream()
        .filter(it -> from <= it.from() && it.from() <= until)
        .mapToLong(it -> it.until() - it.from())
        .max()
        .orElse(0);
  }

  private static long delayOf(Sent sent, Handled handled) {
    return handled == null ? ENDLESS : handled.began() - sent.called();
  }

  /** A key that nothing excuses may not be refused at all. */
  private static long quietWaitOf(Sent sent) {
    return sent.answer() == Answer.SAVED ? sent.answered() - sent.called() : ENDLESS;
  }

  /**
   * A send that failed waits until a later one to its lane is saved, or its run has ended. The
   * driver resends nothing, and a quiet merchant may send no more.
   */
  private long waitOf(Sent sent) {
    if (sent.answer() == Answer.SAVED) {
      return sent.answered() - sent.called();
    }
    long position = Position.of(sent.key(), sent.subKey());
    long savedAt = end;
    for (Sent later : saved.tailMap(sent.called()).values()) {
      if (later.called() >= savedAt) {
        break;
      } else if (later.id().producer() == sent.id().producer() && isInLaneOf(position, later)) {
        savedAt = Math.min(savedAt, later.answered());
      }
    }
    return Math.max(savedAt, sent.answered()) - sent.called();
  }

  private boolean isInLaneOf(long position, Sent sent) {
    Copy copy = facts.stored().get(sent.serial());
    LaneInfo lane = copy == null ? null : facts.lanes().get(copy.lane());
    return lane != null && lane.range().contains(position);
  }

  private static long p99(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(sorted.length * 0.99) - 1];
  }
}
