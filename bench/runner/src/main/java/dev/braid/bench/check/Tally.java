package dev.braid.bench.check;

import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Time;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What checking has found so far. Many threads add to one, and those of several machines merge. */
public final class Tally {
  /** How many violations of each kind are explained. */
  private static final int EXAMPLES = 5;

  /** What is counted beside violations. All but the last include the warm-up. */
  public enum Count {
    SENT,
    ACKED,
    FAILED,
    DELIVERED,
    REDELIVERED,
    NOT_REREAD,
    SENT_AFTER_WARM_UP
  }

  /**
   * A set of like waits.
   *
   * @param hotKey the key's index in class {@code HOT}, and otherwise 0
   * @param group {@link #ACK}, or the group that they were delivered to
   * @param second the one that they were sent in
   */
  public record Cell(KeyClass keyClass, int hotKey, int group, int second) {
    public static final int ACK = -1;
  }

  /** The earliest and the latest of the first deliveries that a group had from a lane. */
  record Reading(Sighting first, Sighting last) {
    Reading with(Reading other) {
      return new Reading(
          other.first.at() < first.at() ? other.first : first,
          other.last.at() > last.at() ? other.last : last);
    }
  }

  /** What is left out of a wait. */
  public enum Pardon {
    /** Nothing, not even the warm-up. */
    NONE,
    /** All of it, if its key is a surge's; and otherwise nothing. */
    SALES,
    /** The time in which most of its log's replicas were under a fault. */
    MAJORITY_DOWN,
    /** That, and the time until they had started and could be trusted. */
    OUTAGES
  }

  /** {@code nanos} may be {@link Time#NEVER}. */
  public record Wait(long nanos, String explanation) {}

  record GroupLane(int group, long lane) {}

  /**
   * A group's first deliveries in one second.
   *
   * @param late how many of them had been saved for over a second
   */
  public record Handled(int group, int second, long messages, long late) {}

  private record GroupSecond(int group, int second) {}

  private static final class Counts {
    final LongAdder messages = new LongAdder();
    final LongAdder late = new LongAdder();
  }

  record Filled(Cell cell, Latencies latencies) {}

  /** A tally in the form in which it travels. */
  public record Part(
      Map<Violation, Long> violations,
      Map<Violation, List<String>> examples,
      Map<Count, Long> counts,
      List<Filled> cells,
      List<Handled> handled,
      List<Reading> readings,
      Map<Integer, Long> drainedAt,
      Latencies lag,
      Map<Pardon, Wait> longestWaits) {}

  private final Map<Violation, Long> violations = new EnumMap<>(Violation.class);
  private final Map<Violation, List<String>> examples = new EnumMap<>(Violation.class);
  private final Map<Count, LongAdder> counts = new EnumMap<>(Count.class);
  private final Map<Cell, Latencies> cells = new ConcurrentHashMap<>();
  private final Map<GroupSecond, Counts> handled = new ConcurrentHashMap<>();
  private final Map<GroupLane, Reading> readings = new ConcurrentHashMap<>();
  private final Map<Integer, Long> drainedAt = new ConcurrentHashMap<>();
  private final Map<Backlog, Long> excusedUntil = new ConcurrentHashMap<>();
  private final Latencies lag = new Latencies();
  private final Map<Pardon, Wait> longestWaits = new ConcurrentHashMap<>();

  public Tally() {
    for (Pardon pardon : Pardon.values()) {
      longestWaits.put(pardon, new Wait(0, ""));
    }
    for (Count count : Count.values()) {
      counts.put(count, new LongAdder());
    }
  }

  synchronized void violated(Violation kind, Supplier<String> explanation) {
    violations.merge(kind, 1L, Long::sum);
    explain(kind, explanation);
  }

  private void explain(Violation kind, Supplier<String> explanation) {
    List<String> known = examples.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (known.size() < EXAMPLES) {
      known.add(explanation.get());
    }
  }

  void add(Count count, long amount) {
    counts.get(count).add(amount);
  }

  Latencies cell(Cell cell) {
    Latencies known = cells.get(cell);
    return known != null ? known : cells.computeIfAbsent(cell, _ -> new Latencies());
  }

  void add(Handled more) {
    Counts sums =
        handled.computeIfAbsent(new GroupSecond(more.group, more.second), _ -> new Counts());
    sums.messages.add(more.messages);
    sums.late.add(more.late);
  }

  public List<Handled> handled() {
    return handled.entrySet().stream()
        .map(
            it ->
                new Handled(
                    it.getKey().group,
                    it.getKey().second,
                    it.getValue().messages.sum(),
                    it.getValue().late.sum()))
        .toList();
  }

  void read(Reading reading) {
    readings.merge(
        new GroupLane(reading.first().group(), reading.first().lane()), reading, Reading::with);
  }

  void backlogRead(int backlog, long at) {
    if (at > drainedAt.getOrDefault(backlog, Long.MIN_VALUE)) {
      drainedAt.merge(backlog, at, Math::max);
    }
  }

  void ackWaited(Pardon pardon, long nanos, Supplier<String> explanation) {
    if (nanos > longestWait(pardon).nanos()) {
      keepIfLongest(pardon, new Wait(nanos, explanation.get()));
    }
  }

  private void keepIfLongest(Pardon pardon, Wait wait) {
    longestWaits.merge(pardon, wait, (old, _) -> wait.nanos() > old.nanos() ? wait : old);
  }

  Map<GroupLane, Reading> readings() {
    return readings;
  }

  public synchronized long violations(Violation kind) {
    return violations.getOrDefault(kind, 0L);
  }

  public synchronized List<String> examples(Violation kind) {
    return examples.getOrDefault(kind, List.of());
  }

  public long count(Count count) {
    return counts.get(count).sum();
  }

  public Map<Cell, Latencies> cells() {
    return cells;
  }

  /** When a backlog had all been read, which may be {@link Time#NEVER}. */
  public long drainedAt(Backlog backlog) {
    return Math.max(backlog.until(), drainedAt.getOrDefault(backlog.index(), Long.MIN_VALUE));
  }

  void excused(Backlog backlog, long until) {
    excusedUntil.put(backlog, until);
  }

  /** When a backlog ceased to excuse any of its group's deliveries. */
  public long excusedUntil(Backlog backlog) {
    return excusedUntil.get(backlog);
  }

  /** How late the generator ran. */
  public Latencies lag() {
    return lag;
  }

  public Wait longestWait(Pardon pardon) {
    return longestWaits.get(pardon);
  }

  public synchronized Part part() {
    return new Part(
        violations,
        examples,
        Stream.of(Count.values()).collect(Collectors.toMap(count -> count, this::count)),
        cells.entrySet().stream()
            .map(entry -> new Filled(entry.getKey(), entry.getValue()))
            .toList(),
        handled(),
        List.copyOf(readings.values()),
        drainedAt,
        lag,
        Map.copyOf(longestWaits));
  }

  public synchronized void add(Part part) {
    part.violations().forEach((kind, count) -> violations.merge(kind, count, Long::sum));
    part.examples().forEach((kind, texts) -> texts.forEach(text -> explain(kind, () -> text)));
    part.counts().forEach(this::add);
    part.cells().forEach(filled -> cell(filled.cell()).add(filled.latencies()));
    part.handled().forEach(this::add);
    part.readings().forEach(this::read);
    part.drainedAt().forEach(this::backlogRead);
    lag.add(part.lag());
    part.longestWaits().forEach(this::keepIfLongest);
  }
}
