package dev.braid.broker.storage;

import dev.braid.broker.lane.IndexFile;
import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Compressor;
import dev.braid.log.store.Swap;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Replaces adjacent segments with one that holds only their retained runs. The new files are
 * durable before the checkpoint names them, and the old ones are deleted only after that.
 */
final class Compaction {
  private static final int SYNC_BYTES = 512 << 10;

  /** It may read this many times faster than it writes, so as to keep up with a flood. */
  private static final int READS_PER_WRITE = 4;

  private static final String LOG_DRAFT = "compacted.log.draft";
  private static final String INDEX_DRAFT = "compacted.index.draft";

  /** The segments to replace, which lie in the {@code span} numbers from {@code number}. */
  record Plan(int number, int span, List<Segment> sources, Compression compression) {}

  enum Compression {
    /** The cluster's format has none. */
    NEVER,
    IF_IT_SHRINKS,
    /** It is all that there is to gain, so bytes that do not shrink are left alone. */
    ONLY_AIM
  }

  enum Outcome {
    REPLACED,
    LEFT_ALONE,
    FAILED
  }

  private record Survey(List<List<IndexFile.Row>> tables, boolean compress) {}

  private final Replica replica;
  private final Archive archive;
  private final Folder folder;
  private final Loop loop;
  private final long bytesPerSecond;
  private final Plan plan;
  private final Consumer<Outcome> done;
  private SegmentRewrite rewrite;
  private long written;

  /** It never calls back if the archive is stopped first. */
  Compaction(Replica replica, Loop loop, long bytesPerSecond, Plan plan, Consumer<Outcome> done) {
    this.replica = replica;
    this.archive = replica.archive();
    this.folder = archive.folder();
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.plan = plan;
    this.done = done;
  }

  void start(Predicate<IndexFile.Row> isRetained) {
    read(
        this::survey,
        survey -> {
          SequencedMap<Segment, List<IndexFile.Row>> kept = new LinkedHashMap<>();
          for (int i = 0; i < survey.tables.size(); i++) {
            kept.put(
                plan.sources.get(i), survey.tables.get(i).stream().filter(isRetained).toList());
          }
          if (plan.compression == Compression.ONLY_AIM && !survey.compress) {
            done.accept(Outcome.LEFT_ALONE);
          } else if (kept.values().stream().allMatch(List::isEmpty)) {
            archive.drop(plan.sources, this::onSwapped);
          } else {
            rewrite = new SegmentRewrite(plan.number, plan.span, kept, survey.compress);
            copyNext();
          }
        });
  }

  /** What was compressed stays so, or a rewrite could take more room than it frees. */
  private Survey survey(Files files) {
    return new Survey(
        plan.sources.stream().map(it -> new IndexFile(files, it).rows()).toList(),
        plan.compression != Compression.NEVER
            && plan.sources.stream()
                .anyMatch(it -> it.compressed() || Compressor.shrinks(files, it)));
  }

  private void onSwapped(boolean replaced) {
    done.accept(replaced ? Outcome.REPLACED : Outcome.FAILED);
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
          byte[] stored = step.stored();
          folder.write(LOG_DRAFT, written, stored);
          written += stored.length;
          long cost = Math.max(stored.length, step.bytesRead() / READS_PER_WRITE);
          Runnable next = () -> loop.schedule(restNanos(beganAt, cost), this::copyNext);
          // Small and frequent syncs, so that the log's own never queue behind a large one.
          if (written / SYNC_BYTES > (written - stored.length) / SYNC_BYTES) {
            folder.sync(next);
          } else {
            next.run();
          }
        });
  }

  /**
   * Nothing waits for compression. So it also rests for as long as its step took, which is longer
   * whenever commits keep the disk or the cores busy.
   */
  private long restNanos(long beganAt, long costBytes) {
    long took = loop.nanos() - beganAt;
    long least = plan.compression == Compression.ONLY_AIM ? took : 0;
    return Math.max(least, costBytes * Clock.SECOND / bytesPerSecond - took);
  }

  private void install(SegmentRewrite.Result result) {
    long at = 0;
    for (byte[] chunk : result.index()) {
      folder.write(INDEX_DRAFT, at, chunk);
      at += chunk.length;
    }
    Swap swap = new Swap(archive, plan.sources, List.of(result.segment()));
    folder.rename(LOG_DRAFT, result.segment().logFile());
    folder.rename(INDEX_DRAFT, result.segment().indexFile());
    folder.sync(
        () -> {
          if (!archive.isStopped()) {
            swap.commit(this::onSwapped);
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
          } else if (result instanceof ReadResult.Found<T>(T value)) {
            then.accept(value);
          } else {
            folder.delete(LOG_DRAFT);
            done.accept(Outcome.FAILED);
          }
        });
  }
}
