package dev.braid.cli.command;

import dev.braid.view.QuotaRow;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "quotas",
    description = {
      "Shows what each principal uses, and its quotas.",
      "For a resource that is counted on each node or in each log, it shows the fullest."
    },
    footer = {
      "",
      "A quota is a line in the access rules. Try:",
      "  braid credentials --quota 'checkout produce-rate 200MiB'"
    })
final class QuotasCommand implements Runnable {
  @Parameters(arity = "0..1", paramLabel = "PRINCIPAL", description = "Default: all of them.")
  @Nullable String principal;

  @Mixin ClusterOptions cluster;

  @Override
  public void run() {
    List<QuotaRow> rows =
        QuotaRow.all(cluster.snapshot()).stream()
            .filter(row -> principal == null || row.principal().equals(principal))
            .toList();
    cluster.print(rows, QuotaRow.table(rows));
  }
}
