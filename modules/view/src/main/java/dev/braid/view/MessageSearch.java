package dev.braid.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.api.Delivery;
import dev.braid.client.ClusterAdmin;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds a topic's earliest retained messages that match a key, a lane and a start time. */
public final class MessageSearch {
  private static final int MOST_MESSAGES = 100;
  private static final int PREVIEW_BYTES = 120;

  /** An empty key or lane matches all. */
  public record Query(Optional<String> key, Optional<Long> lane, long fromMillis) {}

  /** One message, with the start of its value. */
  public record Row(
      String id,
      String key,
      String subKey,
      long lane,
      long offset,
      long timeMillis,
      int bytes,
      String preview) {}

  /**
   * If it is not {@code complete}, time ran out or a leader did not answer, and some are missing.
   */
  public record Found(List<Row> messages, boolean complete) {}

  private final ClusterAdmin admin;
  private final Query query;
  private final long deadline;
  private boolean complete = true;

  private MessageSearch(ClusterAdmin admin, Query query, Duration limit) {
    this.admin = admin;
    this.query = query;
    this.deadline = System.nanoTime() + limit.toNanos();
  }

  public static Found run(
      Snapshot now, ClusterAdmin admin, TopicInfo topic, Query query, Duration limit) {
    MessageSearch search = new MessageSearch(admin, query, limit);
    List<Row> rows = new ArrayList<>();
    for (LaneInfo lane : now.lanesOf(topic)) {
      Range wanted = query.key.map(Range::ofKey).orElse(lane.range());
      if (query.lane.orElse(lane.id()) == lane.id() && lane.range().overlaps(wanted)) {
        Optional<OfLane> activity = now.activity(lane.id());
        search.complete &= activity.isPresent();
        activity.ifPresent(it -> rows.addAll(search.read(it, lane.range(), wanted)));
      }
    }
    // The sort is stable, and parents were read first.
    rows.sort(Comparator.comparingLong(Row::timeMillis));
    return new Found(rows.stream().limit(MOST_MESSAGES).toList(), search.complete);
  }

  private List<Row> read(OfLane lane, Range whole, Range wanted) {
    List<Row> rows = new ArrayList<>();
    long offset = query.fromMillis == 0 ? lane.startOffset() : firstOffsetInTime(lane, whole);
    while (offset < lane.endOffset() && rows.size() < MOST_MESSAGES && hasTime()) {
      Page page = admin.readLane(lane.lane(), wanted, offset);
      page.deliveries().stream()
          .filter(this::matches)
          .limit(MOST_MESSAGES)
          .map(MessageSearch::row)
          .forEach(rows::add);
      offset = page.to() == page.from() ? lane.endOffset() : page.to();
    }
    return rows;
  }

  /** A binary search, since times never fall within a lane. */
  private long firstOffsetInTime(OfLane lane, Range whole) {
    long low = lane.startOffset();
    long high = lane.endOffset();
    while (low < high && hasTime()) {
      long middle = (low + high) >>> 1;
      List<Delivery> page = admin.readLane(lane.lane(), whole, middle).deliveries();
      if (page.isEmpty() || page.getFirst().timeMillis() >= query.fromMillis) {
        high = middle;
      } else if (page.getLast().timeMillis() < query.fromMillis) {
        low = page.getLast().offset() + 1;
      } else {
        return middle;
      }
    }
    return low;
  }

  private boolean hasTime() {
    boolean hasTime = System.nanoTime() - deadline < 0;
    complete &= hasTime;
    return hasTime;
  }

  /** Other keys may share the range. */
  private boolean matches(Delivery delivery) {
    return delivery.timeMillis() >= query.fromMillis
        && query.key.map(delivery.message().key()::equals).orElse(true);
  }

  private static Row row(Delivery delivery) {
    byte[] value = delivery.message().value();
    return new Row(
        delivery.id().toString(),
        delivery.message().key(),
        delivery.message().subKey(),
        delivery.lane(),
        delivery.offset(),
        delivery.timeMillis(),
        value.length,
        new String(value, 0, Math.min(value.length, PREVIEW_BYTES), UTF_8));
  }
}
