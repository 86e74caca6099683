package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Archive;
import dev.braid.log.store.RewriteBudget;
import dev.braid.log.store.Swap;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/**
 * One attempt to replace a segment, or fill a hole, with what a peer has in its place. That may be
 * the same files, or others if either replica has compacted them, or nothing if all was trimmed.
 */
final class SegmentRepair {
  private final ReplicaContext context;
  private final Download.Flow flow;
  private final Archive archive;
  private final ReplicaId source;

  /** If the source's is damaged too, a file is pieced together from their copies and this one's. */
  private final List<ReplicaId> donors;

  private final LogMessage.ListSegments question;
  private final Set<Segment.Part> damaged;
  private final RewriteBudget budget;

  /** How much may be fetched, to replace some segments with others. */
  private final ToLongBiFunction<List<Segment>, List<Segment>> room;

  private final Consumer<Boolean> done;
  private final long startedAt;
  private final ArrayDeque<Segment.Part> lacking = new ArrayDeque<>();

  private boolean answered;
  private RewriteBudget.Loan loan;
  private Swap swap;
  private Download download;

  SegmentRepair(
      Download.Flow flow,
      Archive archive,
      ReplicaId source,
      List<ReplicaId> donors,
      int number,
      Set<Segment.Part> damaged,
      RewriteBudget budget,
      ToLongBiFunction<List<Segment>, List<Segment>> room,
      Consumer<Boolean> done) {
    this.flow = flow;
    this.context = flow.context();
    this.archive = archive;
    this.source = source;
    this.donors = donors;
    this.question =
        Segment.find(archive.latest().segments(), number)
            .map(it -> new LogMessage.ListSegments(it.number(), it.end()))
            .orElse(new LogMessage.ListSegments(number, number + 1));
    this.damaged = Set.copyOf(damaged);
    this.budget = budget;
    this.room = room;
    this.done = done;
    this.startedAt = context.nanos();
    context.send(source, question);
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (answer instanceof LogMessage.Chunk chunk && download != null) {
      download.onChunk(from, chunk);
    } else if (answer instanceof LogMessage.Segments list
        && !answered
        && from.equals(source)
        && list.from() == question.from()
        && list.end() == question.end()) {
      answered = true;
      plan(list.segments());
    }
  }

  /**
   * The peer's segment may span more numbers than ours, and then replaces our others too. Ours may
   * since have been merged into one that reaches beyond the answer, which then says too little.
   */
  private void plan(List<Segment> theirs) {
    int from = theirs.stream().map(Segment::number).reduce(question.from(), Math::min);
    int end = theirs.stream().map(Segment::end).reduce(question.end(), Math::max);
    List<Segment> ours = Segment.overlapping(archive.latest().segments(), from, end);
    if (end > archive.durable().nextSegment()
        || !liesWithin(ours, from, end)
        || (ours.equals(theirs) && damaged.isEmpty())) {
      done.accept(false);
      return;
    }
    for (Segment it : theirs) {
      it.parts().stream()
          .filter(part -> damaged.contains(part) || !archive.holds(it))
          .forEach(lacking::add);
    }
    long bytes = lacking.stream().mapToLong(Segment.Part::bytes).sum();
    boolean fits = bytes == 0 || bytes <= room.applyAsLong(ours, theirs);
    loan = fits ? budget.borrow(archive, bytes).orElse(null) : null;
    if (loan != null) {
      swap = new Swap(archive, ours, theirs);
      fetchNext();
    } else {
      done.accept(false);
    }
  }

  private static boolean liesWithin(List<Segment> segments, int from, int end) {
    return segments.stream().allMatch(it -> from <= it.number() && it.end() <= end);
  }

  private void end(boolean replaced) {
    archive.flush();
    loan.repay();
    done.accept(replaced);
  }

  private void fetchNext() {
    Segment.Part part = lacking.poll();
    if (part == null) {
      swap.commit(this::end);
      return;
    }
    Consumer<Download.Outcome> onEnded =
        outcome -> {
          if (outcome == Download.Outcome.COPIED) {
            fetchNext();
          } else {
            swap.abandon();
            end(false);
          }
        };
    download =
        new Download(
            flow,
            source,
            part,
            part.name(),
            outcome -> {
              if (outcome != Download.Outcome.COPIED
                  && !donors.isEmpty()
                  && damaged.contains(part)) {
                download = Download.byMajority(flow, donors, part, onEnded);
              } else {
                onEnded.accept(outcome);
              }
            });
  }

  void tick() {
    if (download != null) {
      download.tick();
    } else if (!answered && context.nanos() - startedAt > Download.PATIENCE_NANOS) {
      done.accept(false);
    }
  }

  void cancel() {
    if (download != null) {
      download.cancel();
    }
  }
}
