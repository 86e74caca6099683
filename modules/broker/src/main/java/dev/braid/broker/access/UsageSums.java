package dev.braid.broker.access;

import dev.braid.broker.cluster.UsageMessage.Report;
import dev.braid.broker.cluster.UsageMessage.Total;
import dev.braid.broker.cluster.UsageMessage.Totals;
import dev.braid.broker.cluster.UsageMessage.Use;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** On the controller's node: adds up the nodes' latest reports. */
final class UsageSums {
  private static final long REPORT_LIFE_NANOS = 3 * Clock.SECOND;

  private record Heard(List<Use> uses, long at) {}

  private static final class Sum {
    /** After an election, two nodes report the same log for a while. */
    private final Map<Integer, Long> byLog = new HashMap<>();

    private long offered;
    private long storedBytes;

    void add(Use use) {
      offered += use.offered();
      for (var stored : use.stored()) {
        long before = byLog.getOrDefault(stored.log(), 0L);
        storedBytes += byLog.merge(stored.log(), stored.bytes(), Math::max) - before;
      }
    }

    Total totalFor(Use use) {
      return new Total(use.principal(), offered, use.offered(), storedBytes);
    }
  }

  private final Map<Integer, Heard> byNode = new TreeMap<>();

  void add(int node, Report report, long now) {
    byNode.put(node, new Heard(report.uses(), now));
  }

  /** Answers each node that has reported lately. */
  void answer(long now, BiConsumer<Integer, Totals> send) {
    byNode.values().removeIf(it -> now - it.at > REPORT_LIFE_NANOS);
    Map<String, Sum> sums = new HashMap<>();
    for (Heard heard : byNode.values()) {
      heard.uses.forEach(use -> sums.computeIfAbsent(use.principal(), _ -> new Sum()).add(use));
    }
    byNode.forEach(
        (node, heard) -> {
          var totals = heard.uses.stream().map(use -> sums.get(use.principal()).totalFor(use));
          send.accept(node, new Totals(totals.toList()));
        });
  }
}
