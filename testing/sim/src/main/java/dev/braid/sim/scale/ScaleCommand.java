package dev.braid.sim.scale;

import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a {@link Survey} of each size as a column of one table. */
@Command(
    name = "scale",
    description = "Measures what grows with the size of the cluster. 1000 needs a heap of 10 GB.",
    mixinStandardHelpOptions = true)
public final class ScaleCommand implements Runnable {
  private static final double NOTABLE_POWER = 1.3;
  private static final long NOTABLE_BYTES_PER_BROKER = 500;

  @Parameters(paramLabel = "BROKERS", description = "The sizes. Default: 30 100 300.")
  private List<Integer> sizes = List.of(30, 100, 300);

  @Option(names = "--most-workers", paramLabel = "N", description = "Default: one for each broker.")
  private int mostWorkers = Integer.MAX_VALUE;

  @Override
  public void run() {
    var _ = Survey.of(30, 30); // So that no size is timed in the interpreter.
    List<Survey.Findings> all =
        sizes.stream().map(size -> Survey.of(size, Math.min(size, mostWorkers))).toList();
    for (String name : all.getFirst().figures().keySet()) {
      print(name, all.stream().mapToDouble(it -> it.figures().get(name)));
    }
    if (all.size() > 1) {
      printGrowth(all);
    }
  }

  /** A power of 1 is growth in step with the cluster, and 2 is a product of two sizes. */
  private void printGrowth(List<Survey.Findings> all) {
    System.out.printf(
        "%nKB that all machines send, where that grows faster than the cluster, and by what"
            + " power:%n");
    int before = all.size() - 2;
    double factor = Math.log((double) sizes.getLast() / sizes.get(before));
    all.getLast()
        .bytes()
        .forEach(
            (name, last) -> {
              double power =
                  Math.log((double) last / all.get(before).bytes().getOrDefault(name, 1L)) / factor;
              if (power > NOTABLE_POWER && last > NOTABLE_BYTES_PER_BROKER * sizes.getLast()) {
                DoubleStream kilobytes =
                    all.stream().mapToDouble(it -> it.bytes().getOrDefault(name, 0L) / 1e3);
                print(name, DoubleStream.concat(kilobytes, DoubleStream.of(power)));
              }
            });
  }

  private static void print(String name, DoubleStream cells) {
    System.out.printf("| %-58s |", name);
    cells.forEach(it -> System.out.printf(Locale.ROOT, it < 10 ? " %,9.1f |" : " %,9.0f |", it));
    System.out.println();
  }
}
