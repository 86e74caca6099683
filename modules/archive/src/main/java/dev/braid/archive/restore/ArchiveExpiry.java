package dev.braid.archive.restore;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Index;
import dev.braid.archive.format.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Deletes an archive's oldest messages, an index's worth at a time. */
public final class ArchiveExpiry {
  private static final int CONCURRENT_DELETES = 16;

  private ArchiveExpiry() {}

  /**
   * Deletes only what is older than a time, and is not needed to restore the newest manifest. It
   * first records what will go, so that no reader takes that for damage. Returns how many manifests
   * it deleted.
   */
  public static long run(Archive archive, long beforeMillis) {
    Manifest newest = archive.newest();
    // The manifest before the first that is needed shows a restore that it needs no others.
    RestorePlan plan = new RestorePlan(archive, newest, Scope.RETAINED);
    long kept = plan.firstManifest() - 1;
    Archive.Expired expired = archive.expired();
    List<Index> doomed = new ArrayList<>();
    for (Index index : archive.indexes()) {
      if (index.firstManifest() == expired.manifests()
          && index.lastManifest() < kept
          && index.newestMillis() < beforeMillis) {
        expired =
            new Archive.Expired(
                index.lastManifest() + 1, Math.max(expired.newestMillis(), index.newestMillis()));
      }
      if (index.lastManifest() < expired.manifests()) {
        doomed.add(index);
      }
    }
    if (!doomed.isEmpty()) {
      plan.keepNamesOf(expired.manifests() - 1);
      archive.add(expired, newest.number());
      archive
          .namesFor(expired.manifests())
          .ifPresent(
              oldest ->
                  archive.names().stream()
                      .filter(it -> it.throughManifest() < oldest.throughManifest())
                      .forEach(archive::delete));
    }
    return doomed.stream().mapToLong(index -> delete(archive, index)).sum();
  }

  private static long delete(Archive archive, Index index) {
    List<Long> deleted =
        LongStream.rangeClosed(index.firstManifest(), index.lastManifest())
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_DELETES,
                    number -> {
                      archive.deleteManifest(number);
                      return number;
                    }))
            .toList();
    archive.delete(index);
    return deleted.size();
  }
}
