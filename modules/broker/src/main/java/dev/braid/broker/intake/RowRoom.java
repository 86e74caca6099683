package dev.braid.broker.intake;

import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Sequences;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps each producer within the rows that it is already charged for, while its topic is at a
 * limit. One that confirms has given up the rows of lanes that it still writes to, so it may have a
 * few more if the heap has room. Rows are added only as an entry is applied, so queued appends
 * claim theirs here.
 */
final class RowRoom {
  private static final int USUAL_ROWS = 8;

  /** Until its oldest sends are saved it can confirm no others, so those go further. */
  private static final int MOST_ROWS = 64;

  record Owner(int topic, long producer) {}

  /** How many of each one's appends are queued for each lane. */
  private final Map<Owner, Map<Long, Integer>> claims = new HashMap<>();

  /** The last row is kept for its oldest sends. */
  boolean fits(Lane lane, Append append, boolean heapHasRoom) {
    boolean isOldest = append.floor == append.confirmed;
    int allowed = append.confirmed == 0 || !heapHasRoom ? 0 : isOldest ? MOST_ROWS : USUAL_ROWS;
    Sequences rows = lane.sequences();
    long producer = lane.rowOf(append);
    Map<Long, Integer> claimed = claims.getOrDefault(new Owner(append.topic, producer), Map.of());
    int needed = 0;
    for (long other : claimed.keySet()) {
      needed += rows.keepsRow(producer, other, append.confirmed) ? 0 : 1;
    }
    if (!claimed.containsKey(lane.id()) && !rows.keepsRow(producer, lane.id(), append.confirmed)) {
      needed += isOldest ? 1 : 2;
    }
    return needed == 0 || needed <= rows.spareRows(producer, append.confirmed, allowed);
  }

  void claim(Lane lane, Arrival arrival) {
    arrival.claimant = new Owner(arrival.topic, lane.rowOf(arrival));
    claims
        .computeIfAbsent(arrival.claimant, _ -> new HashMap<>())
        .merge(lane.id(), 1, Integer::sum);
  }

  void release(Arrival arrival) {
    if (arrival.claimant != null) {
      Map<Long, Integer> claimed = claims.get(arrival.claimant);
      claimed.compute(arrival.lane, (_, count) -> count == 1 ? null : count - 1);
      claims.remove(arrival.claimant, Map.of());
      arrival.claimant = null;
    }
  }
}
