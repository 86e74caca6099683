package dev.braid.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Admin;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * One sub-key's latest messages, in order, through every lane that has owned its position.
 *
 * @param lanes oldest first
 * @param complete if false, the search stopped short, and the cluster may have earlier messages
 * @param droppedMillis the time up to which some may have been dropped, or never copied; or 0
 */
public record Trace(List<Long> lanes, List<Step> messages, boolean complete, long droppedMillis) {
  private static final int MOST_MESSAGES = 200;
  private static final int PREVIEW_LENGTH = 120;

  /**
   * One message, with the start of its value and of each header. See {@link Printable}.
   *
   * @param states by group
   */
  public record Step(
      String id,
      long lane,
      long offset,
      long timeMillis,
      int bytes,
      String preview,
      List<Header> headers,
      Map<String, GroupProgress.State> states) {}

  public record Header(String name, String preview) {}

  public static Trace of(Admin admin, String topic, Query query, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    LiveLanes live = new LiveLanes(admin, topic, query);
    Snapshot now = Snapshot.take(admin);
    BooleanSupplier hasTime = () -> System.nanoTime() - deadline <= 0;
    Map<String, GroupProgress> groups = new TreeMap<>();
    now.groupsOf(live.topic())
        .forEach(
            it -> groups.put(it.name(), new GroupProgress(admin, now, live.topic(), it, hasTime)));
    Search search = new Search(live, query, hasTime, groups);
    List<LiveLanes.Located> lanes = live.parentsFirst();
    boolean complete = lanes.reversed().stream().allMatch(search::backThrough);
    long uncopied = Math.max(live.copies().uncopiedMillis(), live.copies().undatedMillis());
    return new Trace(
        lanes.stream().map(LiveLanes.Located::id).toList(),
        List.copyOf(search.found),
        complete,
        Math.max(live.droppedMillis(), uncopied < query.fromMillis() ? 0 : uncopied));
  }

  /** A lane may be too long to read in time, so it is read from its end, in strides that grow. */
  private static final class Search {
    private static final long FIRST_STRIDE_OFFSETS = 1 << 12;
    private static final long LONGEST_STRIDE_OFFSETS = 1 << 22;

    final ArrayDeque<Step> found = new ArrayDeque<>();
    private final LiveLanes live;
    private final Query query;
    private final BooleanSupplier hasTime;
    private final Map<String, GroupProgress> groups;
    private boolean overflowed;

    Search(
        LiveLanes live, Query query, BooleanSupplier hasTime, Map<String, GroupProgress> groups) {
      this.live = live;
      this.query = query;
      this.hasTime = hasTime;
      this.groups = groups;
    }

    /** Whether it got to the lane's start. */
    boolean backThrough(LiveLanes.Located lane) {
      long stride = FIRST_STRIDE_OFFSETS;
      for (long to = lane.extent().to(); to > lane.extent().from(); ) {
        long from = Math.max(lane.extent().from(), to - stride);
        Optional<ArrayDeque<Step>> steps = read(lane, from, to);
        steps.ifPresent(it -> it.reversed().forEach(this::keep));
        if (steps.isEmpty() || overflowed) {
          return false;
        }
        to = from;
        stride = Math.min(2 * stride, LONGEST_STRIDE_OFFSETS);
      }
      return true;
    }

    private void keep(Step earlier) {
      overflowed = found.size() == MOST_MESSAGES;
      if (!overflowed) {
        found.addFirst(earlier);
      }
    }

    /** The last of a stride. Empty if time or retention cut it short, which would leave a gap. */
    private Optional<ArrayDeque<Step>> read(LiveLanes.Located lane, long from, long to) {
      ArrayDeque<Step> steps = new ArrayDeque<>();
      for (long offset = from; offset < to; ) {
        Optional<Page> page =
            hasTime.getAsBoolean() ? live.search(lane, offset, to) : Optional.empty();
        if (page.isEmpty()) {
          return Optional.empty();
        }
        page.get().deliveries().stream().filter(query::matches).map(this::step).forEach(steps::add);
        while (steps.size() > MOST_MESSAGES + 1) {
          steps.removeFirst();
        }
        offset = page.get().to();
      }
      return Optional.of(steps);
    }

    private Step step(Delivery delivery) {
      Map<String, GroupProgress.State> states = new TreeMap<>();
      groups.forEach((name, progress) -> states.put(name, progress.of(delivery)));
      byte[] value = delivery.message().value();
      return new Step(
          delivery.id().toString(),
          delivery.lane(),
          delivery.offset(),
          delivery.timeMillis(),
          value.length,
          Printable.of(value, PREVIEW_LENGTH),
          delivery.message().headers().entrySet().stream()
              .map(
                  it ->
                      new Header(
                          Printable.of(it.getKey().getBytes(UTF_8), PREVIEW_LENGTH),
                          Printable.of(it.getValue(), PREVIEW_LENGTH)))
              .toList(),
          states);
    }
  }
}
