package dev.braid.broker.storage;

import dev.braid.broker.lane.IndexFile;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.LaneIndex;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.Segment;
import dev.braid.protocol.port.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * The runs that a replica's closed segments must hold, by committed state. It is taken on the loop,
 * holds nothing that changes, and is compared with files off the loop.
 */
public final class Inventory {
  /** The runs of a lane from its {@code oldest} segment on. See {@link LaneIndex}. */
  private record Tree(int oldest, List<Run.Summary> roots) {}

  private record RunId(long lane, int segment) {}

  private final Map<Long, Tree> trees = new TreeMap<>();

  /** What the lanes retain in the segments below a number, less what a peer has since dropped. */
  public Inventory(Lanes lanes, RetainedRuns ofPeer, int below) {
    for (Lane lane : lanes.all()) {
      lane.index()
          .oldestClosed()
          .map(run -> Math.max(run.segment(), ofPeer.oldestSegment(lane.id())))
          .ifPresent(it -> trees.put(lane.id(), new Tree(it, lane.index().rootsBelow(below))));
    }
  }

  /**
   * Those of the old segments that have a retained run which the segments after a swap lack. Both
   * the links from later runs and a segment's own table are asked, since either may be damaged.
   */
  public List<Segment> stillNeeded(Files files, List<Segment> old, List<Segment> after) {
    SortedSet<Integer> holes =
        holes(files, after, (from, end) -> !Segment.overlapping(old, from, end).isEmpty());
    Set<RunId> kept = new HashSet<>();
    old.stream()
        .flatMap(it -> Segment.overlapping(after, it.number(), it.end()).stream())
        .distinct()
        .forEach(it -> kept.addAll(retainedIn(files, it)));
    return old.stream()
        .filter(
            it ->
                !holes.subSet(it.number(), it.end()).isEmpty()
                    || !kept.containsAll(retainedIn(files, it)))
        .toList();
  }

  private List<RunId> retainedIn(Files files, Segment segment) {
    try {
      return new IndexFile(files, segment)
          .rows().stream()
              .filter(row -> trees.containsKey(row.lane()))
              .filter(row -> row.segment() >= trees.get(row.lane()).oldest)
              .map(row -> new RunId(row.lane(), row.segment()))
              .toList();
    } catch (UnreadableException damaged) {
      return List.of();
    }
  }

  /**
   * The numbers under which a retained run cannot be found in these segments. It follows only the
   * links that may lead into a range of numbers, from one up to another, that is {@code wanted}. A
   * hole hides any others that only its own links lead to.
   */
  public SortedSet<Integer> holes(
      Files files, List<Segment> segments, BiPredicate<Integer, Integer> wanted) {
    Search search = new Search(files, segments, wanted, new TreeSet<>());
    trees.forEach((lane, tree) -> search.visit(lane, tree.roots, tree.oldest));
    return search.holes;
  }

  private record Search(
      Files files,
      List<Segment> segments,
      BiPredicate<Integer, Integer> wanted,
      SortedSet<Integer> holes) {
    /** Each run links to those between it and the one before. */
    void visit(long lane, List<Run.Summary> runs, int oldest) {
      int from = oldest;
      for (Run.Summary run : runs) {
        if (run.segment() >= from && wanted.test(from, run.segment() + 1)) {
          Optional<IndexFile.Node> node = find(lane, run);
          if (node.isPresent()) {
            visit(lane, node.get().children(), from);
          } else {
            holes.add(run.segment());
          }
        }
        from = Math.max(from, run.segment() + 1);
      }
    }

    private Optional<IndexFile.Node> find(long lane, Run.Summary run) {
      try {
        return Segment.find(segments, run.segment())
            .map(it -> new IndexFile(files, it).find(lane, run.segment()).node())
            .filter(node -> node.run().equals(run));
      } catch (UnreadableException missing) {
        return Optional.empty();
      }
    }
  }
}
