package dev.braid.sim.crowd;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Whether a run's cluster recovered by itself. Most of that is judged on its last seconds. */
record Verdict(CrowdOptions options, List<Second> seconds) {
  static final int JUDGED_SECONDS = 3;

  /** A calm run has 60 ms. */
  private static final int TAIL_MILLIS = 150;

  private static final double BACKLOG_SECONDS = 0.1;
  private static final int LONGEST_WRITE_MILLIS = 5_000;

  /** Empty if it recovered. */
  List<String> failures() {
    List<String> failures = new ArrayList<>();
    Second last = seconds.getLast();
    if (last.unanswered() + last.unread() > BACKLOG_SECONDS * last.count("sent")) {
      failures.add("a backlog is left");
    }
    if (closing(Second::tailMillis) > TAIL_MILLIS) {
      failures.add("p99 is over " + TAIL_MILLIS + " ms");
    }
    if (total(seconds, "failed") > 0) {
      failures.add("sends failed");
    }
    if (options.surge == 1 && most(Second::longestMillis) > LONGEST_WRITE_MILLIS) {
      failures.add("a write waited over 5 s");
    }
    if (perMessage(surge(), "packets") > perMessage(beforeFault(), "packets")) {
      failures.add("overload added packets to each message");
    }
    if (closing(it -> it.relayed().most()) > 3 * closing(it -> it.relayed().median())
        || most(it -> it.connections().most()) > 2 * most(it -> it.connections().median())) {
      failures.add("producers crowded onto one node");
    }
    if (options.hasSickBroker()
        && closing(Second::relayedByVictim) > closing(it -> it.relayed().median()) / 20) {
      failures.add("the sick node still relays");
    }
    return failures;
  }

  List<Second> judged() {
    return seconds.subList(Math.max(0, seconds.size() - JUDGED_SECONDS), seconds.size());
  }

  /** The last second before it, if there is one. */
  List<Second> beforeFault() {
    return seconds.stream().filter(it -> it.number() == options.faultSecond).toList();
  }

  List<Second> surge() {
    return seconds.stream().filter(it -> options.isSurging(it.number() - 1)).toList();
  }

  /** The median over the judged seconds. */
  long closing(ToLongFunction<Second> figure) {
    return Second.Spread.of(judged().stream().mapToLong(figure)).median();
  }

  long most(ToLongFunction<Second> figure) {
    return Second.Spread.of(seconds.stream().mapToLong(figure)).most();
  }

  static long total(List<Second> span, String name) {
    return span.stream().mapToLong(it -> it.count(name)).sum();
  }

  /** For each message that was saved; not a number if the span is empty. */
  static double perMessage(List<Second> span, String name) {
    return (double) total(span, name) / total(span, "saved");
  }
}
