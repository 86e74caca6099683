package dev.braid.bench.cli;

import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.load.Status;
import dev.braid.bench.run.Watcher;
import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** One line on standard error, redrawn on a terminal and otherwise printed every few seconds. */
final class ProgressLine implements Watcher {
  private static final long LOGGED_EVERY = 2 * Time.SECOND;

  private final boolean terminal = isTerminal();
  private long loggedAt = -Time.NEVER;
  private int strikesShown;

  static boolean isTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  @Override
  public void announce(String step) {
    System.err.println((terminal ? "\r\033[K" : "") + step);
  }

  @Override
  public void show(Moment moment) {
    for (; strikesShown < moment.strikes().size(); strikesShown++) {
      Timeline.Strike strike = moment.strikes().get(strikesShown);
      announce(
          String.format(
              Locale.ROOT, "%7.1f s  fault: %s", Time.seconds(strike.at()), strike.what()));
    }
    if (terminal) {
      System.err.print("\r\033[K" + describe(moment));
    } else if (moment.now() - loggedAt >= LOGGED_EVERY) {
      loggedAt = moment.now();
      System.err.println(describe(moment));
    }
  }

  static String describe(Moment moment) {
    Status status = moment.status();
    if (moment.phase().equals(Moment.REREADING)) {
      long read = status.deliveredTo(moment.plan().workload().groups().size());
      return String.format(
          Locale.ROOT,
          "%7.1f s  rereading %,d of %,d messages (%d%%)",
          Time.seconds(moment.now()),
          read,
          status.acked(),
          100 * read / Math.max(1, status.acked()));
    }
    long unread =
        IntStream.range(0, moment.plan().workload().groups().size())
            .mapToLong(group -> status.acked() - status.deliveredTo(group))
            .reduce(0, Math::max);
    return String.format(
        Locale.ROOT,
        "%7.1f s  %-9s %,8.0f/s  %3d lanes  p99 ms: quiet %6.1f, hot %6.1f  failed %,d  unanswered"
            + " %,d  unread %,d",
        Time.seconds(moment.now()),
        moment.phase(),
        status.ackRate(),
        moment.cluster().lineage().open().size(),
        status.quietP99Millis(),
        status.hotP99Millis(),
        Math.max(0, status.settled() - status.acked()),
        status.sent() - status.settled(),
        unread);
  }
}
