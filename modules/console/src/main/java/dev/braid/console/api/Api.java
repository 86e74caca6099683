package dev.braid.console.api;

import dev.braid.client.Admin;
import dev.braid.history.CopyKind;
import dev.braid.history.Query;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.view.CopyLag;
import dev.braid.view.GroupLag;
import dev.braid.view.Health;
import dev.braid.view.HotKey;
import dev.braid.view.Snapshot;
import dev.braid.view.Timeline;
import dev.braid.view.TopicRow;
import dev.braid.view.Trace;
import dev.braid.view.Units;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What the page shows, as JSON. The cluster is asked only on demand, and all viewers share that.
 */
public final class Api {
  private static final long FRESH_NANOS = 750 * Clock.MILLISECOND;
  private static final int HOT_KEYS = 5;
  private static final Duration SEARCH_TIME = Duration.ofSeconds(5);

  record OfCluster(Health health, List<TopicRow> topics) {}

  record OfTopic(
      long timeMillis,
      Timeline lineage,
      List<HotKey> hotKeys,
      List<GroupLag> groups,
      List<CopyLag> archives,
      List<CopyLag> mirrors,
      List<CopyLag> partitions) {}

  private record Look(Snapshot snapshot, long timeMillis, long staleAt) {}

  private final Supplier<Admin> admin;
  private Look latest;

  public Api(Supplier<Admin> admin) {
    this.admin = admin;
  }

  public byte[] cluster() {
    Snapshot now = look().snapshot;
    return Json.of(new OfCluster(Health.of(now), TopicRow.all(now)));
  }

  public byte[] topic(String name) {
    Look look = look();
    Snapshot now = look.snapshot;
    TopicInfo topic = now.topic(name);
    return Json.of(
        new OfTopic(
            look.timeMillis,
            Timeline.of(now, topic),
            HotKey.hottest(now, List.of(topic), HOT_KEYS),
            now.groupsOf(topic).map(group -> GroupLag.of(now, topic, group).behind()).toList(),
            CopyLag.of(now, topic, CopyKind.ARCHIVE),
            CopyLag.of(now, topic, CopyKind.MIRROR),
            CopyLag.of(now, topic, CopyKind.PARTITIONS)));
  }

  /** Either time may be blank. */
  public byte[] trace(String name, String key, String subKey, String from, String to) {
    long now = System.currentTimeMillis();
    var query =
        new Query(
            Optional.of(key),
            Optional.of(subKey),
            from.isBlank() ? 0 : Units.parseTime(from.strip(), now),
            to.isBlank() ? Long.MAX_VALUE : Units.parseTime(to.strip(), now));
    return Json.of(Trace.of(admin.get(), name, query, SEARCH_TIME));
  }

  private synchronized Look look() {
    if (latest == null || System.nanoTime() - latest.staleAt > 0) {
      long timeMillis = System.currentTimeMillis();
      Snapshot snapshot = Snapshot.take(admin.get());
      latest = new Look(snapshot, timeMillis, System.nanoTime() + FRESH_NANOS);
    }
    return latest;
  }
}
