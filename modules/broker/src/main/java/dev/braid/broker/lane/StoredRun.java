package dev.braid.broker.lane;

import java.util.List;
import java.util.function.IntFunction;

/**
 * A run, and where to find its index and its records. It holds nothing that changes.
 *
 * @param blocks by number. It may read the disk, and throw {@link UnreadableException}
 */
public record StoredRun(
    IndexFile.Node node, String logFile, boolean compressed, IntFunction<byte[]> blocks) {
  /** The blocks in memory that cover a range of a run's offsets. */
  public static StoredRun of(Run run, long from, long to) {
    Run.Summary summary = run.summary();
    int first = (int) (from - summary.firstOffset()) / Run.BLOCK_ITEMS;
    int last =
        (int) (Math.min(to, summary.endOffset()) - 1 - summary.firstOffset()) / Run.BLOCK_ITEMS;
    List<byte[]> blocks = List.copyOf(run.blocks().subList(first, last + 1));
    return new StoredRun(
        new IndexFile.Node(summary, List.of()),
        run.logFile(),
        false,
        number -> blocks.get(number - first));
  }

  public Run.Summary summary() {
    return node.run();
  }
}
