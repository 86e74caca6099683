package dev.braid.sim.scale;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Prints a {@link Survey} of each size as a column of one table. */
@Command(
    name = "scale",
    description = "Measures what grows with the size of the cluster. 1000 needs 16 GB and minutes.",
    mixinStandardHelpOptions = true)
public final class ScaleCommand implements Runnable {
  @Parameters(paramLabel = "BROKERS", description = "The sizes. Default: 30 100 300.")
  private List<Integer> sizes = List.of(30, 100, 300);

  @Override
  public void run() {
    var _ = Survey.of(30); // So that no size is timed in the interpreter.
    Map<String, StringBuilder> rows = new LinkedHashMap<>();
    for (int size : sizes) {
      Survey.of(size)
          .forEach(
              (name, value) ->
                  rows.computeIfAbsent(name, _ -> new StringBuilder())
                      .append(
                          String.format(
                              Locale.ROOT, value < 10 ? " %,8.1f |" : " %,8.0f |", value)));
    }
    rows.forEach((name, cells) -> System.out.printf("| %-58s |%s%n", name, cells));
  }
}
