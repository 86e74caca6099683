package dev.braid.broker.lane;

import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Archive;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Copies the retained runs of adjacent segments into new ones, a {@link TopicGroups group of
 * topics} to each. It calls back with those once they are durable, or with nothing if a source is
 * unreadable.
 */
final class Compaction {
  private static final int SYNC_BYTES = 512 << 10;

  /** Compaction may read this many times faster than it writes, to keep up with heavy traffic. */
  private static final int READS_PER_WRITE = 4;

  private static final String LOG_DRAFT = "compacted.log.draft";
  private static final String INDEX_DRAFT = "compacted.index.draft";

  /** The segments to replace, which lie in the {@code span} numbers from {@code number}. */
  record Plan(int number, int span, List<Segment> sources) {}

  private final Replica replica;
  private final Archive archive;
  private final Folder folder;
  private final Loop loop;
  private final long bytesPerSecond;
  private final Plan plan;
  private final Consumer<Optional<List<Segment>>> done;

  @SuppressWarnings("NullAway.Init") // Set by start, before the first copy.
  private SegmentRewrite rewrite;

  private long written;
  private final ArrayDeque<SegmentRewrite> remaining = new ArrayDeque<>();
  private final List<Segment> results = new ArrayList<>();

  /** {@code done} is never called if the archive is stopped first. */
  Compaction(
      Replica replica,
      Loop loop,
      long bytesPerSecond,
      Plan plan,
      Consumer<Optional<List<Segment>>> done) {
    this.replica = replica;
    this.archive = replica.archive();
    this.folder = archive.folder();
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.plan = plan;
    this.done = done;
  }

  void start(Predicate<IndexFile.Row> isRetained, TopicGroups groups) {
    read(
        files -> plan.sources.stream().map(it -> new IndexFile(files, it).rows()).toList(),
        tables -> {
          var retained = tables.stream().flatMap(List::stream).filter(isRetained).toList();
          for (Predicate<IndexFile.Row> isInGroup : groups.of(retained)) {
            remaining.add(rewriteOf(tables, isRetained.and(isInGroup)));
          }
          beginNextGroup();
        });
  }

  private SegmentRewrite rewriteOf(
      List<List<IndexFile.Row>> tables, Predicate<IndexFile.Row> keep) {
    SequencedMap<Segment, List<IndexFile.Row>> kept = new LinkedHashMap<>();
    for (int i = 0; i < tables.size(); i++) {
      kept.put(plan.sources.get(i), tables.get(i).stream().filter(keep).toList());
    }
    return new SegmentRewrite(plan.number, plan.span, kept);
  }

  private void beginNextGroup() {
    if (remaining.isEmpty()) {
      done.accept(Optional.of(results));
    } else {
      rewrite = remaining.remove();
      written = 0;
      copyNext();
    }
  }

  private void copyNext() {
    if (archive.isStopped()) {
      return;
    } else if (!rewrite.hasMoreRecords()) {
      read(_ -> rewrite.finish(), this::install);
      return;
    }
    long beganAt = loop.nanos();
    read(
        rewrite::nextStep,
        step -> {
          byte[] records = step.records();
          folder.write(LOG_DRAFT, written, records);
          written += records.length;
          long cost = Math.max(records.length, step.bytesRead() / READS_PER_WRITE);
          long nextAt = beganAt + cost * Clock.SECOND / bytesPerSecond;
          Runnable next = () -> loop.schedule(Math.max(0, nextAt - loop.nanos()), this::copyNext);
          // Small, frequent fsyncs, so that the log's own never queue behind a large one.
          if (written / SYNC_BYTES > (written - records.length) / SYNC_BYTES) {
            folder.sync(next);
          } else {
            next.run();
          }
        });
  }

  private void install(SegmentRewrite.Result result) {
    long at = 0;
    for (byte[] chunk : result.index()) {
      folder.write(INDEX_DRAFT, at, chunk);
      at += chunk.length;
    }
    folder.rename(LOG_DRAFT, result.segment().logFile());
    folder.rename(INDEX_DRAFT, result.segment().indexFile());
    folder.sync(
        () -> {
          if (!archive.isStopped()) {
            results.add(result.segment());
            beginNextGroup();
          }
        });
  }

  private <T> void read(Function<Files, T> task, Consumer<T> then) {
    SegmentReads.run(
        replica,
        task,
        result -> {
          if (archive.isStopped()) {
            return;
          } else if (result.isPresent()) {
            then.accept(result.get());
          } else {
            folder.delete(LOG_DRAFT);
            archive.discard(results);
            done.accept(Optional.empty());
          }
        });
  }
}
