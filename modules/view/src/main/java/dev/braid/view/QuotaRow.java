package dev.braid.view;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Resource;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a principal uses of one resource, on the node or in the log where it is nearest its quota.
 *
 * @param quota null if it is unlimited
 */
public record QuotaRow(String principal, String resource, long used, @Nullable Long quota) {
  private static final Comparator<NodeReport.OfUsage> FULLEST_FIRST =
      Comparator.comparing(NodeReport.OfUsage::principal)
          .thenComparing(NodeReport.OfUsage::resource)
          .thenComparingDouble(usage -> -usage.ratio());

  public static List<QuotaRow> all(Snapshot now) {
    Set<List<String>> seen = new HashSet<>();
    return now.reports.stream()
        .flatMap(report -> report.usage().stream())
        .sorted(FULLEST_FIRST)
        .map(QuotaRow::of)
        .filter(row -> seen.add(List.of(row.principal, row.resource)))
        .toList();
  }

  private static QuotaRow of(NodeReport.OfUsage usage) {
    Long quota = usage.quota() == Resource.UNLIMITED ? null : usage.quota();
    return new QuotaRow(usage.principal(), usage.resource().label(), usage.used(), quota);
  }

  public static String table(List<QuotaRow> rows) {
    return new Table<>(rows)
        .left("PRINCIPAL", row -> row.principal.isEmpty() ? "(none)" : row.principal)
        .left("RESOURCE", QuotaRow::resource)
        .right("USED", row -> Units.number(row.used))
        .right("QUOTA", row -> row.quota == null ? "unlimited" : Units.number(row.quota))
        .toString();
  }
}
