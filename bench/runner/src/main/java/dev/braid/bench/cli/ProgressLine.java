package dev.braid.bench.cli;

import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.load.Status;
import dev.braid.bench.run.Watcher;
import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** One line on standard error, redrawn on a terminal and otherwise printed every second. */
final class ProgressLine implements Watcher {
  private final boolean terminal = isTerminal();
  private long loggedSecond = Long.MIN_VALUE;
  private Status shown = Status.NONE;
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
    long second = Math.floorDiv(moment.now(), Time.SECOND);
    if (terminal) {
      System.err.print("\r\033[K" + describe(moment));
      shown = moment.status();
    } else if (second != loggedSecond) {
      loggedSecond = second;
      System.err.println(describe(moment));
      shown = moment.status();
    }
  }

  private String describe(Moment moment) {
    Status status = moment.status();
    long unread =
        IntStream.range(0, moment.plan().workload().groups().size())
            .mapToLong(group -> status.acked() - status.deliveredTo(group))
            .reduce(0, Math::max);
    return String.format(
        Locale.ROOT,
        "%7.1f s  %-9s %3d lanes %s  unread %,d",
        Time.seconds(moment.now()),
        moment.phase(),
        moment.cluster().lineage().open().size(),
        status.describeSince(shown),
        unread);
  }
}
