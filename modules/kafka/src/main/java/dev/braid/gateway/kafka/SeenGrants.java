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
  /** More than twice what one request can name. */
  private static final int MOST = 32_768;

  private static final int ENTRY_BYTES = 96;

  private record Cursor(int group, long lane) {}

  private final KafkaConnection connection;
  private final Map<Cursor, Long> grants = new HashMap<>();

  /** They do not count yet, since the requests that were already here may be just as old. */
  private final Map<Cursor, Long> shown = new HashMap<>();

  private int charged;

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

  /** After its own commit. */
  void learn(int group, List<GroupOffset> now) {
    now.forEach(it -> shown.remove(new Cursor(group, it.lane())));
    put(grants, group, now);
  }

  /** After an answer that changed nothing. */
  void show(int group, List<GroupOffset> now) {
    put(shown, group, now);
  }

  /** Sarama fetches on the same connection, so a request is waiting at each commit's answer. */
  void onAnswer() {
    if (!shown.isEmpty() && !connection.hasUnread()) {
      grants.putAll(shown);
      shown.clear();
    }
  }

  private void put(Map<Cursor, Long> into, int group, List<GroupOffset> now) {
    if (grants.size() + shown.size() > MOST) {
      grants.clear();
      shown.clear();
    }
    now.forEach(it -> into.put(new Cursor(group, it.lane()), it.grant()));
    int size = grants.size() + shown.size();
    connection.charge((long) ENTRY_BYTES * (size - charged));
    charged = size;
  }
}
