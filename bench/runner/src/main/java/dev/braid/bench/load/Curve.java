package dev.braid.bench.load;

import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A rate over time, in straight pieces, and zero outside them. */
final class Curve {
  private record Piece(long from, long until, double firstRate, double lastRate) {
    double rateAt(long time) {
      return firstRate + (lastRate - firstRate) * (time - from) / (until - from);
    }

    double messages(long windowFrom, long windowUntil) {
      long start = Math.max(from, windowFrom);
      long end = Math.min(until, windowUntil);
      return end <= start ? 0 : rateAt((start + end) / 2) * Time.seconds(end - start);
    }
  }

  private final Span run;
  private final double scale;
  private final List<Piece> pieces = new ArrayList<>();

  private Curve(Span run, double scale) {
    this.run = run;
    this.scale = scale;
  }

  static Curve flat(Span run, double rate) {
    Curve curve = new Curve(run, 1);
    curve.add(run.start(), run.end(), rate, rate);
    return curve;
  }

  static Curve of(Span run, Workload.Surge surge, double scale) {
    long start = Time.ofSeconds(surge.atSeconds());
    long top = Time.ofSeconds(surge.holdFromSeconds());
    long fall = Time.ofSeconds(surge.holdUntilSeconds());
    long end = Time.ofSeconds(surge.endSeconds());
    Curve curve = new Curve(run, scale);
    curve.add(run.start(), start, surge.baseRate(), surge.baseRate());
    curve.add(start, top, surge.baseRate(), surge.rate());
    curve.add(top, fall, surge.rate(), surge.rate());
    curve.add(fall, end, surge.rate(), surge.baseRate());
    curve.add(end, run.end(), surge.baseRate(), surge.baseRate());
    return curve;
  }

  private void add(long from, long until, double firstRate, double lastRate) {
    long end = Math.min(until, run.end());
    if (from < end && scale * Math.max(firstRate, lastRate) > 0) {
      Piece whole = new Piece(from, until, firstRate * scale, lastRate * scale);
      pieces.add(new Piece(from, end, whole.firstRate(), whole.rateAt(end)));
    }
  }

  boolean isEmpty() {
    return pieces.isEmpty();
  }

  /** How many messages are expected in a window. */
  double messages(long from, long until) {
    double messages = 0;
    for (Piece piece : pieces) {
      messages += piece.messages(from, until);
    }
    return messages;
  }

  /** A time in a window that expects some messages, as likely as the rate then is high. */
  long draw(long from, long until, SplittableRandom random) {
    double left = random.nextDouble() * messages(from, until);
    Piece chosen = null;
    for (Piece piece : pieces) {
      double messages = piece.messages(from, until);
      if (messages > 0 && (chosen == null || left > 0)) {
        chosen = piece;
        left -= messages;
      }
    }
    long start = Math.max(from, chosen.from());
    long end = Math.min(until, chosen.until());
    double peak = Math.max(chosen.rateAt(start), chosen.rateAt(end));
    long time;
    do {
      time = random.nextLong(start, end);
    } while (random.nextDouble() * peak > chosen.rateAt(time));
    return time;
  }
}
