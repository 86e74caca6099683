package dev.braid.archive.mirror;

import dev.braid.archive.write.Fingerprint;
import dev.braid.archive.write.LateBatches;
import dev.braid.archive.write.Tails;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stops a mirror whose source has gone back and used offsets again, since the standby would take
 * the new messages for repeats. See journal/bugs/mirror-of-a-rolled-back-source.md.
 */
final class RollbackCheck {
  /** A copier that has been away for so long may have lost its slices. */
  private static final Duration AWAY = Duration.ofSeconds(2);

  private static final int MOST_LANES = 20_000;

  /** A fingerprint of this lane, which no topic has, says that a rollback has been found. */
  private static final long FOUND = 0;

  /** A log of either topic has lost what it had committed, so no copier may go on. */
  static final class GoneBack extends IllegalStateException {
    private static final long serialVersionUID = 1;

    GoneBack(String message) {
      super(message);
    }
  }

  private final SiteTopic original;
  private final Admin source;
  private final StandbyWriter writer;
  private final boolean isPartitioned;
  private Tails tails = new Tails();

  /** The standby's watermarks of both kinds, as they were when each lane last resumed. */
  private Offsets copied = new Offsets();

  private Offsets fingerprints = new Offsets();
  private long copiedAt = System.nanoTime();

  RollbackCheck(Pairing pairing) {
    this(pairing.source(), pairing.standby());
  }

  RollbackCheck(SiteTopic original, SiteTopic copy) {
    this.original = original;
    this.source = original.admin();
    this.writer = new StandbyWriter(copy);
    this.isPartitioned = copy.topic().partitioning().isPresent();
  }

  /** Throws if a rollback has been found, or a lane is shorter than its earlier copy. */
  static void requireNoneShown(Survey copies, Survey originals) {
    if (copies.fingerprints().lanes().contains(FOUND)) {
      throw failure();
    }
    for (Offsets.Row row : copies.copied().rows()) {
      LaneState original = originals.lanes().get(row.lane());
      if (original != null && original.end() < row.offset()) {
        throw failure();
      }
    }
  }

  /**
   * Throws if the standby lacks what its copiers had committed. The source's survey must be the
   * earlier. See journal/bugs/standby-goes-back.md.
   */
  static void requireCopied(List<Span> committed, Survey copies) {
    List<Span> lacking = copies.copied().ahead(committed);
    if (!lacking.isEmpty()) {
      throw copies.silent().isEmpty()
          ? new GoneBack(
              "the standby has gone back, and lacks " + lacking.getFirst() + ": replace it")
          : new BraidException(
              new Problem(Problem.Code.UNAVAILABLE, "a log of the standby does not answer"));
    }
  }

  /** Throws unless each of the source's lanes still has the last messages that were copied. */
  void compare(Survey copies, Survey originals) {
    requireNoneShown(copies, originals);
    verify(originals.lanes().keySet().stream().flatMap(copies::fingerprintsOf));
  }

  /** Returns what copies a batch, and stores none of it twice however late it is run. */
  Runnable prepare(List<SlicePages> batch) {
    Permit permit = permitFor(batch);
    return () -> {
      try {
        copy(batch, permit);
      } catch (BraidException e) {
        if (e.code() != Problem.Code.INVALID) {
          throw e;
        }
        LateBatches.refuseAny(source, batch); // A forgotten lane or permit looks like a gap.
        copy(batch, permitFor(batch));
      }
    };
  }

  private Permit permitFor(List<SlicePages> batch) {
    Permit permit = Permit.fresh();
    List<SlicePages> issued = permit.issueFor(batch);
    if (!issued.isEmpty()) {
      writer.copy(issued);
      LateBatches.refuse(source, batch);
      // A standby sees a gap only within a lane, so a child's parents are checked here.
      List<Range> ranges = issued.stream().map(SlicePages::range).toList();
      var now = new SiteTopic(source, source.cachedCluster(), original.topic());
      List<Span> committed =
          Survey.of(now).passedBy(batch.getFirst().group()).stream()
              .filter(it -> ranges.stream().anyMatch(it.range()::overlaps))
              .toList();
      Survey copies = writer.surveyAnew(ranges);
      (isPartitioned ? copies.ofEachLog() : Stream.of(copies))
          .forEach(it -> requireCopied(committed, it));
    }
    return permit;
  }

  /** As {@link StandbyWriter#copy}, but it stores nothing that would hide a rollback. */
  private void copy(List<SlicePages> batch, Permit permit) {
    if (copied.lanes().size() > MOST_LANES) { // Most are retired. The rest count as resumed.
      tails = new Tails();
      copied = new Offsets();
      fingerprints = new Offsets();
    }
    List<Tails.Run> runs = tails.follow(batch);
    List<SlicePages> resumed =
        runs.stream().filter(Tails.Run::resumed).map(Tails.Run::part).toList();
    if (!resumed.isEmpty()) {
      Survey copies = writer.survey(resumed.stream().map(SlicePages::range).toList());
      Offsets marks = copies.copied();
      for (SlicePages part : resumed) {
        copied.raise(marks.rowsIn(part.lane(), part.range()));
        fingerprints.raise(copies.fingerprints().rowsIn(part.lane(), part.range()));
      }
      verify(
          Stream.concat(
              resumed.stream().flatMap(it -> copies.fingerprintsOf(it.lane())),
              runs.stream().flatMap(it -> it.beforePauses().stream())));
    }
    batch.forEach(this::requireTrueRepeats);
    // A log applies these in order, so it has no message that is later than its fingerprints.
    var packed = runs.stream().map(it -> it.last().packed(it.part().range()));
    try {
      writer.copy(Stream.concat(packed, batch.stream()).toList(), permit::guard);
    } catch (BraidException e) {
      throw e.getMessage().contains(StandbyWrite.Copy.OF_ANOTHER_HISTORY) ? recorded() : e;
    }
    if (System.nanoTime() - copiedAt > AWAY.toNanos()) {
      // The batch may be from before a rollback, and have landed after a successor's check.
      verify(runs.stream().map(Tails.Run::last));
    }
    copiedAt = System.nanoTime();
  }

  /** A watermark also passes offsets that had none of its range's messages. They must have none. */
  private void requireTrueRepeats(SlicePages part) {
    if (copied.rowsIn(part.lane(), part.range()).stream()
        .anyMatch(it -> it.offset() > part.from())) {
      part.forEach(
          it -> {
            long position = Records.position(it.record(), 0, it.record().length);
            var last = Fingerprint.unpack(it.lane(), fingerprints.at(it.lane(), position));
            if (copied.hasPassed(it) && it.offset() > last.offset()) {
              throw recorded();
            }
          });
    }
  }

  private void verify(Stream<Fingerprint> expected) {
    if (Fingerprint.anyDiffersAt(source, expected)) {
      throw recorded();
    }
  }

  /** Tells the other copiers, and any switch, through the standby. */
  private IllegalStateException recorded() {
    writer.copy(List.of(new Fingerprint(FOUND, 0, 0).packed(Range.ALL)));
    return failure();
  }

  private static IllegalStateException failure() {
    return new GoneBack(
        "the source has gone back, and lost messages that the standby has."
            + " Read those there, and then replace the standby");
  }
}
