package dev.braid.gateway.kafka;

import dev.braid.protocol.model.GroupOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each cursor's grant, as of one connection's last answer about it. A commit that finds the same
 * grant undoes no other, however long it was on its way.
 */
final class SeenGrants {
  /** More than one request can name. */
  private static final int MOST = 16_384;

  private static final int ENTRY_BYTES = 96;

  private record Cursor(int group, long lane) {}

  private final KafkaConnection connection;
  private final Map<Cursor, Long> grants = new HashMap<>();

  SeenGrants(KafkaConnection connection) {
    this.connection = connection;
  }

  /** A partition in which the group has never moved has nothing to undo. */
  boolean areUnchanged(int group, List<GroupOffset> now) {
    return now.stream()
        .allMatch(
            it ->
                it.offset() == GroupOffset.NONE
                    || grants.getOrDefault(new Cursor(group, it.lane()), 0L) == it.grant());
  }

  void learn(int group, List<GroupOffset> now) {
    int before = grants.size();
    if (before > MOST) {
      grants.clear();
    }
    now.forEach(it -> grants.put(new Cursor(group, it.lane()), it.grant()));
    connection.charge((long) ENTRY_BYTES * (grants.size() - before));
  }
}
