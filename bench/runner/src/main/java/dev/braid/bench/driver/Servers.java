package dev.braid.bench.driver;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * How to start the brokers of a local cluster, which are numbered from 1.
 *
 * <p>A broker reads lines from its standard input, each the set of faults that it should suffer
 * from then on, and exits when that input ends. A number in such a line is a peer that it is cut
 * off from.
 */
public interface Servers {
  Endpoint endpoint();

  Path disk(int node);

  /** Where a browser can watch, if anywhere. */
  default Optional<String> console() {
    return Optional.empty();
  }

  /**
   * The JVM's options, main class and arguments. {@code founding} is for a new cluster's first
   * start.
   */
  List<String> launch(int node, boolean founding);

  /**
   * For a broker's main class. Returns after the first line, so that it starts as it should go on.
   */
  static void followInput(Consumer<String> faults) {
    Iterator<String> lines =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
            .lines()
            .iterator();
    faults.accept(lines.next());
    Thread.ofPlatform()
        .name("faults")
        .daemon()
        .start(
            () -> {
              lines.forEachRemaining(faults);
              Runtime.getRuntime().halt(1);
            });
  }
}
