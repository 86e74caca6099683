package dev.braid.archive.read;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Manifest;
import dev.braid.history.Query;
import dev.braid.history.Span;
import dev.braid.protocol.model.Range;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Finds until when an archive's topic may have been a copy in format 4, which kept no trace. */
public final class UndatedCopies {
  private UndatedCopies() {}

  /** That time of day; or 0, if no message of that format is as late as the query's first time. */
  public static long untilMillis(Archive archive, Query query) {
    return archive.undatedMillis().orElseGet(() -> byStamps(archive, query.fromMillis()));
  }

  /** Notes in an archive that an older copier began what only its live topic can tell. */
  public static void note(Archive archive, LongSupplier liveUncopiedMillis) {
    if (archive.undatedMillis().isEmpty()) {
      long live = liveUncopiedMillis.getAsLong();
      Manifest newest = archive.newest();
      if (live > newest.start().droppedMillis()) {
        Manifest first = stampedOrNewest(archive, archive.expired().manifests(), newest);
        archive.addUndated(Math.max(first.timeMillis(), first.stamps().isEmpty() ? live : 0));
      }
    }
  }

  /** An older copier noted nothing, but only the messages of later formats have stamps. */
  private static long byStamps(Archive archive, long fromMillis) {
    Manifest newest = archive.newest();
    long oldest = archive.expired().manifests();
    long bound = stampedOrNewest(archive, oldest, newest).timeMillis();
    if (bound < fromMillis) {
      return 0;
    }
    Query before = new Query(Optional.empty(), Optional.empty(), fromMillis, bound + 1);
    boolean hasUnstamped =
        new ObjectSearch(archive, newest, Range.ALL, before)
            .in(oldest, newest.number())
            .flatMap(it -> it.object().stream())
            .anyMatch(object -> !object.spans().stream().allMatch(it -> isStamped(it, object)));
    return hasUnstamped ? bound : 0;
  }

  /** Any manifest with a stamp is later than format 4. This is nearly always the first of them. */
  private static Manifest stampedOrNewest(Archive archive, long oldest, Manifest newest) {
    Manifest found = newest;
    for (long low = oldest; low < found.number(); ) {
      Manifest middle = archive.manifest((low + found.number()) / 2, newest);
      if (middle.stamps().isEmpty()) {
        low = middle.number() + 1;
      } else {
        found = middle;
      }
    }
    return found;
  }

  private static boolean isStamped(Span span, DataObject object) {
    return span.from() == span.to()
        || object.stamps().stream()
            .anyMatch(it -> it.lane() == span.lane() && it.next() <= span.from() + 1);
  }
}
