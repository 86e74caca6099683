package dev.braid.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Admin;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One sub-key's messages, in order, through every lane that has owned its position.
 *
 * @param lanes oldest first
 * @param complete if false, these are the latest messages, and there may be earlier ones
 */
public record Trace(List<Long> lanes, List<Step> messages, boolean complete) {
  private static final int MOST_MESSAGES = 200;
  private static final int PREVIEW_BYTES = 120;

  /** One message, with the start of its value. */
  public record Step(
      String id, long lane, long offset, long timeMillis, int bytes, String preview) {}

  public static Trace of(
      Snapshot now, Admin admin, TopicInfo topic, String key, String subKey, Duration limit) {
    Search search = new Search(admin, key, subKey, System.nanoTime() + limit.toNanos());
    List<Long> lanes =
        now.lanesOf(topic).stream()
            .filter(lane -> lane.range().overlaps(search.range))
            .map(LaneInfo::id)
            .toList();
    boolean complete = true;
    for (long lane : lanes.reversed()) {
      Optional<OfLane> activity = now.activity(lane);
      complete = complete && activity.isPresent() && search.backThrough(activity.get());
    }
    return new Trace(lanes, List.copyOf(search.found), complete);
  }

  /** A lane may be too long to read in time, so it is read from its end, a stride at a time. */
  private static final class Search {
    private static final long STRIDE_OFFSETS = 1 << 16;

    final ArrayDeque<Step> found = new ArrayDeque<>();
    final Range range;
    private final Admin admin;
    private final String key;
    private final String subKey;
    private final long deadline;
    private boolean overflowed;

    Search(Admin admin, String key, String subKey, long deadline) {
      long position = Position.of(key, subKey);
      this.range = new Range(position, position + 1);
      this.admin = admin;
      this.key = key;
      this.subKey = subKey;
      this.deadline = deadline;
    }

    /** Whether it got to the lane's start. */
    boolean backThrough(OfLane lane) {
      for (long to = lane.endOffset(); to > lane.startOffset(); to -= STRIDE_OFFSETS) {
        Optional<List<Step>> steps =
            read(lane.lane(), Math.max(lane.startOffset(), to - STRIDE_OFFSETS), to);
        steps.ifPresent(stride -> stride.reversed().forEach(this::keep));
        if (steps.isEmpty() || overflowed) {
          return false;
        }
      }
      return true;
    }

    private void keep(Step earlier) {
      overflowed = found.size() == MOST_MESSAGES;
      if (!overflowed) {
        found.addFirst(earlier);
      }
    }

    /** Empty if time ran out: half a stride would leave a gap. */
    private Optional<List<Step>> read(long lane, long from, long to) {
      List<Step> steps = new ArrayList<>();
      for (long offset = from; offset < to; ) {
        if (System.nanoTime() - deadline > 0) {
          return Optional.empty();
        }
        Page page = admin.readLane(lane, range, offset);
        page.deliveries().stream()
            .filter(delivery -> delivery.offset() < to && isWanted(delivery.message()))
            .forEach(delivery -> steps.add(step(delivery)));
        offset = page.to() == page.from() ? to : page.to();
      }
      return Optional.of(steps);
    }

    /** Other sub-keys may share the position. */
    private boolean isWanted(Message message) {
      return message.key().equals(key) && message.subKey().equals(subKey);
    }

    private static Step step(Delivery delivery) {
      byte[] value = delivery.message().value();
      return new Step(
          delivery.id().toString(),
          delivery.lane(),
          delivery.offset(),
          delivery.timeMillis(),
          value.length,
          new String(value, 0, Math.min(value.length, PREVIEW_BYTES), UTF_8));
    }
  }
}
