package dev.braid.bench.report;

import dev.braid.bench.check.Tally.Handled;
import dev.braid.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** How much of its workers' capacity a group used while it had a backlog. */
final class BusyShare {
  private BusyShare() {}

  /** Of the group that used least; or null if none had a backlog for a whole second. */
  static Double percent(Workload workload, List<Handled> seconds) {
    return IntStream.range(0, workload.groups().size())
        .mapToObj(
            group ->
                percent(
                    workload.groups().get(group),
                    seconds.stream().filter(it -> it.group() == group).toList()))
        .filter(Double::isFinite)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  /** From the first second with a late delivery up to the last, in which the backlog ended. */
  private static double percent(Workload.Group group, List<Handled> seconds) {
    var late =
        seconds.stream().filter(it -> it.late() > 0).mapToInt(Handled::second).summaryStatistics();
    long messages =
        seconds.stream()
            .filter(it -> it.second() >= late.getMin() && it.second() < late.getMax())
            .mapToLong(Handled::messages)
            .sum();
    Workload.Handler handler = group.handler();
    double callSeconds = handler.callMillis() / 1e3 + handler.batch() * handler.costMicros() / 1e6;
    double busySeconds = messages * callSeconds / handler.batch() / handler.concurrency();
    return late.getCount() == 0
        ? Double.NaN
        : 100 * busySeconds / group.workers() / (late.getMax() - late.getMin());
  }
}
