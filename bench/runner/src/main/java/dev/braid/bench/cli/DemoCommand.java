package dev.braid.bench.cli;

import dev.braid.bench.report.Report;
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
    description = "Watch a flash sale, sized to this machine, split its lane and merge it back.")
public final class DemoCommand implements Callable<Integer> {
  /** The sale is this many times what one worker can take, whatever the machine. */
  private static final int WORKERS_WORTH = 4;

  /** On fewer, the optimising compilers of five JVMs would take most of the machine. */
  private static final int ROOMY_CORES = 8;

  @Mixin Folders folders;
  @Mixin Outputs outputs;

  @Override
  public Integer call() throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    int peak = Math.clamp(cores * 750L, 2_000, 24_000);
    Workload sale =
        WorkloadFile.parse(
            "demo",
            """
            seed: 1
            warmup_s: 10
            duration_s: 70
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
              - { key: brightmarrow, base_rate: 20, at_s: 3, ramp_s: 3, rate: %d, hold_s: 10, decay_s: 1 }
            groups:
              - { name: ledger, workers: 12, cost_us: %d }
            """
                .formatted(peak / 20, peak / 10, peak, WORKERS_WORTH * 1_000_000 / peak));
    List<String> jvmFlags = cores < ROOMY_CORES ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    Setup setup = new Setup("braid", folders.data, folders.history, false, null, jvmFlags);
    Report report = new Run(sale, setup, new LaneBoard()).execute().orElseThrow();
    outputs.publish(report);
    if (cores < ROOMY_CORES) {
      System.out.printf(
          "Three brokers and all their clients shared %d cores, so expect to be safe, not"
              + " timely.%n",
          cores);
    }
    return report.isSound() ? 0 : 1;
  }
}
