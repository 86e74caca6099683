package trial;

import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** One latency histogram per second of intended send time, striped against contention. */
final class Windows {
  private static final int STRIPES = 4;
  private static final long MAX_MICROS = 300_000_000;
  private final AtomicHistogram[][] windows;

  Windows(int seconds) {
    windows = new AtomicHistogram[seconds][STRIPES];
    for (var w : windows)
      for (int s = 0; s < STRIPES; s++) w[s] = new AtomicHistogram(MAX_MICROS, 2);
  }

  void record(int stripe, long intended, long done) {
    windows[(int) (intended / 1_000_000_000)][stripe % STRIPES].recordValue(
        Math.clamp((done - intended) / 1000, 0, MAX_MICROS));
  }

  Histogram sum(int from, int to) {
    Histogram sum = new Histogram(MAX_MICROS, 2);
    for (int i = from; i < to; i++) for (var h : windows[i]) sum.add(h);
    return sum;
  }

  double ms(int from, double percentile) {
    return sum(from, windows.length).getValueAtPercentile(percentile) / 1e3;
  }

  long count() {
    long n = 0;
    for (var w : windows) for (var h : w) n += h.getTotalCount();
    return n;
  }

  String describe(int from) {
    StringBuilder each = new StringBuilder();
    double worst = 0;
    for (int i = from; i < windows.length; i++) {
      double p99 = sum(i, i + 1).getValueAtPercentile(99) / 1e3;
      worst = Math.max(worst, p99);
      each.append(" %.0f".formatted(p99));
    }
    return "p50 %.1f p99 %.1f worst-second p99 %.1f max %.1f ms |%s"
        .formatted(ms(from, 50), ms(from, 99), worst, ms(from, 100), each);
  }
}
