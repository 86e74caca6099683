package dev.braid.bench.cli;

import dev.braid.bench.report.Report;
import dev.braid.bench.report.Summary;
import dev.braid.bench.run.Run;
import dev.braid.bench.run.Setup;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "demo",
    description = "Run one flash sale twice, without splitting and with it, and compare the two.")
public final class DemoCommand implements Callable<Integer> {
  /** The sale is this many times what one worker can take, whatever the machine. */
  private static final int WORKERS_WORTH = 3;

  /** On fewer, the optimising compilers of five JVMs would take most of the machine. */
  private static final int ROOMY_CORES = 8;

  private static final int SALE_SECONDS = 12;

  /** Long enough after the sale for its lanes to merge back. */
  private static final int MERGE_SECONDS = 48;

  @Mixin Folders folders;
  @Mixin Outputs outputs;

  private final int cores = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() throws IOException {
    System.out.println("1 of 2: the sale on fixed lanes with one worker each, as on Kafka");
    Report fixed = run(sale(SALE_SECONDS, "topic: { splitting_from_s: 86400, slicing: false }"));
    System.out.println("\n2 of 2: the same sale, with splitting");
    Report split = run(sale(MERGE_SECONDS, ""));
    outputs.publish(split);
    System.out.print("\n" + Summary.sideBySide(fixed, split));
    if (cores < ROOMY_CORES) {
      System.out.printf(
          "Three brokers and all their clients shared %d cores, which adds latency.%n", cores);
    }
    return fixed.isSound() && split.isSound() ? 0 : 1;
  }

  private Report run(Workload sale) throws IOException {
    List<String> jvmFlags = cores < ROOMY_CORES ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    Setup setup = new Setup("braid", folders.data, folders.history, false, null, jvmFlags);
    return new Run(sale, setup, new LaneBoard()).execute().orElseThrow();
  }

  private Workload sale(int seconds, String topic) {
    int peak = Math.clamp(cores * 750L, 2_000, 24_000);
    return WorkloadFile.parse(
        "demo",
        """
        seed: 1
        warmup_s: 6
        duration_s: %d
        %s
        cluster: { brokers: 3, lanes: 6, zones: 3 }
        producers: { count: %d }
        traffic:
          rate: %d
          keys: 200
          zipf: 0.5
          payload_bytes: { median: 256, p99: 1024 }
          events_per_order: [3, 8]
          order_span_ms: 2000
        surges:
          - { key: brightmarrow, base_rate: 20, at_s: 2, ramp_s: 3, rate: %d, hold_s: 4, decay_s: 1 }
        groups:
          - { name: ledger, workers: 12, cost_us: %d }
        """
            .formatted(
                seconds, topic, peak / 20, peak / 10, peak, WORKERS_WORTH * 1_000_000 / peak));
  }
}
