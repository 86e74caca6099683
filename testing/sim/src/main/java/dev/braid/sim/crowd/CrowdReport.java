package dev.braid.sim.crowd;

import static dev.braid.sim.crowd.Verdict.perMessage;
import static dev.braid.sim.crowd.Verdict.total;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Stage;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** Prints a run. Times are milliseconds. */
record CrowdReport(PrintWriter out) {
  private static final String TRACES = "mark " + NodeReport.Count.TRACES;

  void printHeading() {
    out.println(
        """
                                      |   acknowledged   deliv. | packets | connections |\
           relayed requests  | broker queue|  load queue |   loop, %   |
          s   saved unanswered unread |  p50   p99   max    p99 | a save  | median most |\
         median  most node17 | median most | median most | median most | sheds seals elections\
        """);
  }

  void printSecond(Second second) {
    out.printf(
        Locale.ROOT,
        "%3d %7d %10d %6d | %4d %5d %5d %6d | %7.2f | %5d %5d | %6d %5d %6d | %5d %5d | %5d %5d |"
            + " %5d %5d | %5d %5d %5d%n",
        second.number(),
        second.count("saved"),
        second.unanswered(),
        second.unread(),
        second.medianMillis(),
        second.ackTailMillis(),
        second.longestMillis(),
        second.deliveryTailMillis(),
        perMessage(List.of(second), "packets"),
        second.connections().median(),
        second.connections().most(),
        second.relayed().median(),
        second.relayed().most(),
        second.relayedByVictim(),
        second.brokerQueueMillis().median(),
        second.brokerQueueMillis().most(),
        second.loadQueueMillis().median(),
        second.loadQueueMillis().most(),
        second.loopPercent().median(),
        second.loopPercent().most(),
        second.count("sheds"),
        second.count("seals"),
        second.count("elections"));
  }

  void printCounts(Verdict verdict) {
    out.println("In the whole run; and in the last seconds, for each message saved:");
    Set<String> names = new TreeSet<>();
    verdict.seconds().forEach(second -> names.addAll(second.counts().keySet()));
    names.removeIf(name -> name.startsWith(TRACES) || total(verdict.seconds(), name) == 0);
    for (String name : names) {
      long total = total(verdict.seconds(), name);
      out.printf(
          Locale.ROOT, "%-50s %,14d %9.3f%n", name, total, perMessage(verdict.judged(), name));
    }
  }

  /** Of the last seconds, by how long each message took until it was handled. */
  void printTraces(Verdict verdict) {
    out.println("The mean time that other keys' sampled messages spent in each stage:");
    for (int millis : NodeReport.Count.TRACE_MILLIS) {
      String prefix = TRACES + "other." + millis + ".";
      long count = total(verdict.judged(), prefix + "count");
      if (count > 0) {
        out.printf(Locale.ROOT, "%,8d from %3d ms:", count, millis);
        for (Stage stage : Stage.values()) {
          long micros = total(verdict.judged(), prefix + stage.label());
          out.printf(Locale.ROOT, " %s %.1f", stage.label(), micros / 1e3 / count);
        }
        out.println();
      }
    }
  }

  void printVerdict(String run, Verdict verdict) {
    List<Second> all = verdict.seconds();
    out.printf(
        Locale.ROOT,
        "RESULT %s p50=%d p99=%d longest=%d packets=%.2f connections=%d sheds=%d seals=%d"
            + " elections=%d redirected=%.1f%%",
        run,
        verdict.closing(Second::medianMillis),
        verdict.closing(Second::tailMillis),
        verdict.most(Second::longestMillis),
        perMessage(all, "packets"),
        verdict.most(it -> it.connections().most()),
        total(all, "sheds"),
        total(all, "seals"),
        total(all, "elections"),
        100 * perMessage(all, "redirects"));
    if (!verdict.surge().isEmpty()) {
      out.printf(
          Locale.ROOT,
          " packetsBefore=%.2f packetsInSurge=%.2f",
          perMessage(verdict.beforeFault(), "packets"),
          perMessage(verdict.surge(), "packets"));
    }
    List<String> failures = verdict.failures();
    out.println(failures.isEmpty() ? ": recovered" : ": FAILED: " + String.join("; ", failures));
  }
}
