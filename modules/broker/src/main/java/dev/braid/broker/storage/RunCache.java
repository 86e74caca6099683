package dev.braid.broker.storage;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The runs that one group is reading in one lane. Most of a lane's runs are known only to the disk,
 * so a miss starts a search, and the caller asks again once that has ended.
 */
public final class RunCache {
  private final PageReader reader;
  private final Lane lane;
  private final Runnable onFound;
  private final List<Run.Summary> runs = new ArrayList<>();
  private boolean searching;

  public RunCache(PageReader reader, Lane lane, Runnable onFound) {
    this.reader = reader;
    this.lane = lane;
    this.onFound = onFound;
  }

  /** The stretch that holds an offset, as far as it must be read from disk. */
  public Optional<Stretch> stretchAt(long offset) {
    return runOf(offset).map(run -> reader.stretchAt(lane, run, offset));
  }

  /** About when a message was stored. The estimate improves once its run has been found. */
  public long millisAt(long offset) {
    Optional<Run.Summary> run =
        lane.index().recentRun(offset) == null ? runOf(offset) : Optional.empty();
    return run.isPresent() ? run.get().millisAt(offset) : lane.index().millisAt(offset);
  }

  public void retainOnly(Predicate<Run.Summary> isInUse) {
    runs.removeIf(isInUse.negate());
  }

  private Optional<Run.Summary> runOf(long offset) {
    Optional<Run.Summary> found =
        runs.stream()
            .filter(run -> run.contains(offset))
            .findAny()
            .or(() -> lane.index().knownRun(offset));
    if (found.isEmpty() && !searching) {
      searching = true;
      reader.findRun(
          lane,
          run -> run.endOffset() > offset,
          run -> {
            searching = false;
            run.found().ifPresent(runs::add);
            run.found().ifPresent(_ -> onFound.run());
          });
    }
    return found;
  }
}
