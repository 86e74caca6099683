package dev.braid.history;

import dev.braid.client.Admin;
import dev.braid.history.LiveLanes.Located;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** What a read may not claim because its lanes are copies, or may be. Its times are of day. */
public final class Copies {
  /** Later than every time of day. */
  public static final long STILL_COPYING = Era.timeOfDay(Long.MAX_VALUE);

  private final Admin admin;
  private final LiveLanes lanes;
  private final TopicInfo topic;

  Copies(Admin admin, LiveLanes lanes) {
    this.admin = admin;
    this.lanes = lanes;
    this.topic = lanes.topic();
  }

  /**
   * The time up to which the lanes may have saved copies; or 0. A copy has the time of its copying,
   * so a span that ends by then may lack messages that were first saved in it.
   */
  public long copiedMillis() {
    return isStillCopying()
        ? STILL_COPYING
        : latest(it -> it.extent().start() < it.extent().end(), this::copiedMillis);
  }

  /** Format 4 stamped nothing, and dated no copy: any of its messages may be one. */
  private long copiedMillis(Located lane) {
    long dated = isInFormat4(lane) ? 0 : dateOf(lane);
    return dated == 0 && retainsUnstamped(lane) ? timeAt(lane, firstStamped(lane) - 1) : dated;
  }

  /**
   * The time until which the topic was a standby or was being restored, or in format 4 may have
   * been; or 0. It may never have had what its source saved by then. Once the lanes of that time
   * are retired, {@link LiveLanes#droppedMillis()} is later.
   */
  public long uncopiedMillis() {
    return isStillCopying()
        ? lanes.timeMillis().orElse(Era.timeOfDay(topic.createdMillis()))
        : latest(it -> !isInFormat4(it) && !isOfRollback(it), this::dateOf);
  }

  /**
   * A bound on the same time, in format 4, or where a node of a release before format 6 has not
   * dated its end; or 0.
   */
  public long undatedMillis() {
    if (lanes.parentsFirst().stream().anyMatch(Copies::isInFormat4)) {
      return System.currentTimeMillis();
    }
    return latest(
        Copies::retainsUnstamped,
        it -> {
          long dated = dateOf(it);
          return dated > 0 ? dated : timeAt(it, Math.min(firstStamped(it), it.extent().end() - 1));
        });
  }

  private long latest(Predicate<Located> counts, Function<Located, Long> millis) {
    return lanes.parentsFirst().stream()
        .filter(counts)
        .gather(Gatherers.mapConcurrent(LiveLanes.CONCURRENT_CALLS, millis))
        .reduce(0L, Math::max);
  }

  /** If it has just been retired, its heirs were born later. */
  private long dateOf(Located lane) {
    return LiveLanes.unlessExpired(() -> admin.dateCopies(lane.id()))
        .orElseGet(() -> lanes.droppedMillisNow(lane));
  }

  /** That of a message; or a later one, if it has just expired. */
  private long timeAt(Located lane, long offset) {
    return LiveLanes.unlessExpired(() -> admin.searchLane(lane.id(), Range.ALL, offset, offset + 1))
        .flatMap(page -> page.deliveries().stream().findFirst())
        .map(it -> Era.timeOfDay(it.timeMillis()))
        .orElseGet(() -> lanes.droppedMillisNow(lane));
  }

  private static boolean isInFormat4(Located lane) {
    return lane.extent().timeMillis() == 0;
  }

  private static boolean retainsUnstamped(Located lane) {
    return lane.extent().start() < firstStamped(lane);
  }

  /** The offset of its first message of a later format than 4; or its end. */
  private static long firstStamped(Located lane) {
    LaneExtent extent = lane.extent();
    return extent.history().stream().mapToLong(HistoryStamp::offset).min().orElse(extent.end());
  }

  private boolean isStillCopying() {
    return topic.role().takesCopies() || topic.isBeingRestored();
  }

  /** Its copies are of the topic's own messages. Neither the topic nor a seal began it. */
  private static boolean isOfRollback(Located lane) {
    LaneInfo.Origin origin = lane.lane().origin();
    return !Ids.isStarting(lane.id())
        && lane.extent().earlier().isEmpty()
        && origin.depth() == 0
        && origin.quietMillis() == 0;
  }
}
