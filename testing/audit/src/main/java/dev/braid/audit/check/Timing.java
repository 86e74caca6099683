package dev.braid.audit.check;

import static dev.braid.audit.history.History.MILLISECOND;
import static dev.braid.audit.history.History.SECOND;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Fault;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Hiccup;
import dev.braid.audit.history.Event.Sent;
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

  private static final String ROW = "%6s %-22s %10s %10s %12s %8s %7s";

  private final Facts facts;
  private final Verdict verdict;
  private final boolean judged;
  private final Excuses excuses;
  private final List<Hiccup> hiccups;
  private final long start;

  Timing(Facts facts, Verdict verdict, boolean judged) {
    this.facts = facts;
    this.verdict = verdict;
    this.judged = judged;
    this.excuses = new Excuses(facts);
    this.hiccups = facts.history().all(Hiccup.class);
    this.start = facts.sent().values().stream().mapToLong(Sent::called).min().orElse(0);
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
        .filter(it -> !facts.attempts().containsKey(it.serial()))
        .collect(groupingBy(it -> phases.floorKey(it.called()), TreeMap::new, toList()))
        .forEach((from, sends) -> checkPhase(from, phases.get(from), sends));
    checkRepeated();
  }

  /** The driver's own crashes and replays delay these, so they are held only to promise 5. */
  private void checkRepeated() {
    long longest = 0;
    for (Sent sent : facts.sent().values()) {
      if (facts.attempts().containsKey(sent.serial()) && !excuses.isOutage(sent.called())) {
        longest = Math.max(longest, waitOf(sent));
        if (judged) {
          verdict.require(Rule.BRIEF, waitOf(sent) <= Excuses.FAILOVER, () -> sent);
        }
      }
    }
    verdict.note("named and resent messages waited %d ms at most".formatted(longest / MILLISECOND));
  }

  private void checkPhase(long from, String name, List<Sent> sends) {
    Map<Long, List<Sent>> quiet = new TreeMap<>();
    for (Sent sent : sends) {
      if (excuses.isOutage(sent.called())) {
        continue;
      }
      if (judged) {
        verdict.require(Rule.BRIEF, waitOf(sent) <= Excuses.FAILOVER, () -> sent);
      }
      if (!sent.hot() && !excuses.isAffected(sent)) {
        quiet.computeIfAbsent((sent.called() - start) / SECOND, _ -> new ArrayList<>()).add(sent);
      }
    }
    long worstAck = 0;
    long worstDelivery = 0;
    int badSeconds = 0;
    for (Map.Entry<Long, List<Sent>> second : quiet.entrySet()) {
      long ack = p99(second.getValue().stream().mapToLong(Timing::waitOf));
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
            sends.stream().mapToLong(Timing::waitOf).max().orElse(0) / MILLISECOND,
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
    return handled == null ? Integer.MAX_VALUE : handled.began() - sent.called();
  }

  private static long waitOf(Sent sent) {
    return sent.answered() - sent.called();
  }

  private static long p99(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(sorted.length * 0.99) - 1];
  }
}
