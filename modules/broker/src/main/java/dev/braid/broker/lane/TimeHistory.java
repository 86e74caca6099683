package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.model.Era;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a log's time has run against its uptime. That says which timestamps its messages of any age
 * have, however wrong the wall clocks were. It is kept in a few spans, and coarsens with age, but
 * only ever errs early.
 */
public final class TimeHistory {
  private static final int MAX_SPANS = 16;

  /** Both clocks are rounded, and are not read at one instant. */
  private static final long JITTER_MILLIS = 2;

  /**
   * A run of entries.
   *
   * @param firstMillis no later than the time of its first entry
   * @param leastLead of its entries' times over their uptimes
   */
  public record Span(long firstMillis, LogClock last, long leastLead, long mostLead) {
    private Span join(Span next) {
      return new Span(
          firstMillis,
          next.last,
          Math.min(leastLead, next.leastLead),
          Math.max(mostLead, next.mostLead));
    }

    /** The most by which it places a time too early. */
    private long errorMillis() {
      return mostLead - leastLead;
    }
  }

  private final List<Span> spans;

  public TimeHistory(List<Span> spans) {
    this.spans = new ArrayList<>(spans);
  }

  /**
   * Format 2 kept no spans. Its timestamps are believed, unless they are known to have gone back.
   * Then any time among them means the beginning.
   */
  static TimeHistory restore(List<Span> spans, LogClock clock) {
    TimeHistory history = new TimeHistory(spans);
    if (spans.isEmpty() && clock.timeMillis() > 0) {
      history.onEntry(
          Era.of(clock.timeMillis()) == 0 ? clock : new LogClock(0, clock.uptimeMillis()));
    }
    return history;
  }

  /** A checkpoint of format 2 may say at which uptime its era began. */
  static void skipEraStart(ByteReader in, int format) {
    if (format == 2 && in.remaining() > 0) {
      in.varint();
    }
  }

  public List<Span> spans() {
    return List.copyOf(spans);
  }

  void onEntry(LogClock clock) {
    long millis = clock.timeMillis();
    long lead = millis - clock.uptimeMillis();
    if (spans.isEmpty()) {
      spans.add(new Span(Era.logMillis(Era.of(millis), 0), clock, lead, lead));
      return;
    }
    spans.add(new Span(millis, clock, lead, lead));
    if (joined(spans.size() - 2).errorMillis() <= JITTER_MILLIS) {
      join(spans.size() - 2);
    } else if (spans.size() > MAX_SPANS) {
      join(
          IntStream.range(0, MAX_SPANS)
              .boxed()
              .min(Comparator.comparingDouble(this::errorForItsAge))
              .orElseThrow());
    }
  }

  private double errorForItsAge(int index) {
    Span joined = joined(index);
    return joined.errorMillis()
        / (1.0 + spans.getLast().last.uptimeMillis() - joined.last.uptimeMillis());
  }

  private Span joined(int index) {
    return spans.get(index).join(spans.get(index + 1));
  }

  private void join(int index) {
    spans.set(index, joined(index));
    spans.remove(index + 1);
  }

  /**
   * No entry so far that has this uptime, or a later one, has an earlier time. Each entry is
   * stamped once the last has been applied, so time has run at half speed or more. That keeps a
   * long span exact, if the log was waiting for slow clocks throughout it.
   */
  public long millisAt(long uptimeMillis) {
    int index = 0;
    while (index < spans.size() - 1 && spans.get(index).last.uptimeMillis() < uptimeMillis) {
      index++;
    }
    Span span = spans.get(index);
    long millis = Math.max(span.firstMillis, uptimeMillis + span.leastLead);
    return index == 0
        ? millis
        : spans.get(index - 1).last.advance(millis, uptimeMillis).timeMillis();
  }

  /** A time of day, in the first era in which the log showed it, or else in the present one. */
  public long millisShowing(long timeOfDay) {
    for (Span span : spans) {
      long millis = Era.logMillis(Era.of(span.firstMillis), timeOfDay);
      if (span.firstMillis <= millis && millis <= span.last.timeMillis()) {
        return millis;
      }
    }
    return Era.logMillis(Era.of(spans.getLast().last.timeMillis()), timeOfDay);
  }

  /** An uptime by which the present era had begun. */
  public long eraUptimeMillis() {
    int era = Era.of(spans.getLast().last.timeMillis());
    Span first =
        spans.stream().filter(it -> Era.of(it.last.timeMillis()) == era).findFirst().orElseThrow();
    return Math.clamp(first.firstMillis - first.leastLead, 0, first.last.uptimeMillis());
  }
}
