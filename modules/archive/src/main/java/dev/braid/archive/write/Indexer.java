package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.Index;
import dev.braid.archive.format.Manifest;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Writes an {@link Index} for each run of manifests. Where a run ends follows from the manifests
 * alone, so two indexers write the same.
 */
final class Indexer {
  /** They are sorted in memory. */
  private static final int MOST_ENTRIES = 8 << 20;

  private static final int CONCURRENT_READS = 8;

  private final Archive archive;
  private final int mostManifests;
  private Run run;

  /** The manifests that have been read since the last index. */
  private static final class Run {
    final long first;
    final LongStream.Builder entries = LongStream.builder();
    int manifests;
    long size;
    long oldestMillis = Long.MAX_VALUE;
    long newestMillis;

    Run(long first) {
      this.first = first;
    }
  }

  Indexer(Archive archive, int mostManifests) {
    this.archive = archive;
    this.mostManifests = mostManifests;
  }

  /** If it throws, it can be called again. */
  void catchUp(Manifest newest) {
    run = run == null ? firstUnindexed() : run;
    try {
      while (run.first + run.manifests <= newest.number()) {
        add(archive.manifest(run.first + run.manifests, newest));
        if (isFull()) {
          close();
        }
      }
    } catch (ArchiveException mayHaveExpired) {
      run = null;
      throw mayHaveExpired;
    }
  }

  private boolean isFull() {
    return run.manifests == mostManifests || run.size >= MOST_ENTRIES;
  }

  /** An index that was deleted is written again. */
  private Run firstUnindexed() {
    long next = archive.expired().manifests();
    for (Index index : archive.indexes()) {
      next = index.firstManifest() <= next ? Math.max(next, index.lastManifest() + 1) : next;
    }
    return new Run(next);
  }

  private void add(Manifest manifest) {
    List<long[]> keys =
        manifest.objects().stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_READS, it -> it.readIndexKeys(archive)))
            .toList();
    for (int i = 0; i < keys.size(); i++) {
      for (long key : keys.get(i)) {
        run.entries.add(Index.entry(key, run.manifests, i));
      }
      run.size += keys.get(i).length;
      run.oldestMillis = Math.min(run.oldestMillis, manifest.objects().get(i).oldestMillis());
      run.newestMillis = Math.max(run.newestMillis, manifest.objects().get(i).newestMillis());
    }
    run.manifests++;
  }

  private void close() {
    long next = run.first + run.manifests;
    var index =
        new Index(
            run.first, next - 1, Math.min(run.oldestMillis, run.newestMillis), run.newestMillis);
    run = index.write(archive, takeEntries()) ? new Run(next) : firstUnindexed();
  }

  /** They can be taken only once, so after a failure the run is read again. */
  private long[] takeEntries() {
    long[] entries = run.entries.build().toArray();
    run = null;
    return entries;
  }
}
