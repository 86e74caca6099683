package dev.braid.broker.lane;

import dev.braid.protocol.model.Ids;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which lane IDs one log has used, and which it has set aside for other logs' seals.
 *
 * <p>The controller numbers starting lanes, with odd numbers, and the log numbers all others, with
 * even ones. Neither reuses a number, so a lane that was numbered and is not here is gone for good.
 */
public final class LaneIds {
  /** IDs set aside for the children of another log's seal. Its own ID is the first of them. */
  public record Reservation(long id, int count, Command.Claim claim, List<Long> frozen) {}

  private final int log;
  private final NavigableMap<Long, Reservation> reservations = new TreeMap<>();
  private long lastNumber;
  private long lastStartingNumber;

  LaneIds(int log, long lastNumber, long lastStartingNumber, List<Reservation> reserved) {
    this.log = log;
    this.lastNumber = lastNumber;
    this.lastStartingNumber = lastStartingNumber;
    reserved.forEach(reservation -> reservations.put(reservation.id(), reservation));
  }

  /** The ID of one of a reservation's lanes. */
  public static long reservedId(long reservation, int index) {
    return reservation + Ids.of(2L * index, 0);
  }

  long next() {
    lastNumber += 2;
    return Ids.of(lastNumber, log);
  }

  void onStartingLane(long id) {
    lastStartingNumber = Math.max(lastStartingNumber, Ids.numberOf(id));
  }

  /** Counts this ID, and all of its kind below it, as used. */
  void skipTo(long id) {
    if (Ids.isStarting(id)) {
      onStartingLane(id);
    } else {
      lastNumber = Math.max(lastNumber, Ids.numberOf(id));
    }
  }

  public boolean isUnused(long id) {
    return !isPast(id) && !isReserved(id);
  }

  long reserve(Command.Reserve reserve) {
    long first = Ids.of(lastNumber + 2, log);
    int count = Math.max(1, reserve.count()); // One for its own name.
    lastNumber += 2L * count;
    reservations.put(first, new Reservation(first, count, reserve.claim(), reserve.freeze()));
    return first;
  }

  /** Empty if it was used up before. */
  Optional<Reservation> useUp(long reservation) {
    return Optional.ofNullable(reservations.remove(reservation));
  }

  /** Whether the ID has been used, or can no longer be. */
  boolean isPast(long id) {
    return Ids.numberOf(id) <= (Ids.isStarting(id) ? lastStartingNumber : lastNumber)
        && !isReserved(id);
  }

  boolean mayCome(long id) {
    return Ids.isStarting(id) ? Ids.numberOf(id) > lastStartingNumber : isReserved(id);
  }

  private boolean isReserved(long id) {
    Map.Entry<Long, Reservation> reserved = reservations.floorEntry(id);
    return !Ids.isStarting(id)
        && reserved != null
        && id < reservedId(reserved.getKey(), reserved.getValue().count());
  }

  Collection<Reservation> reservations() {
    return reservations.values();
  }

  public long lastNumber() {
    return lastNumber;
  }

  long lastStartingNumber() {
    return lastStartingNumber;
  }
}
