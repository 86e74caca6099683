package dev.braid.broker.group;

import dev.braid.broker.lane.Parking;
import dev.braid.protocol.model.ParkedSubKey;
import java.util.ArrayList;
import java.util.List;

/**
 * What a feed's finished parents had parked in its range. It must fit one entry. Errors go first,
 * since they only explain, and the dead letters that are stored already carry them.
 */
final class Inheritance {
  private static final String DROPPED_ERROR = "see its first dead letter";

  private final List<ParkedSubKey> subKeys = new ArrayList<>();
  private long bytes;

  /** So many of the first sub-keys have lost their errors. */
  private int shortened;

  /** False if these do not fit, even with no errors. Then nothing more will. */
  boolean add(List<ParkedSubKey> parked) {
    if (bytes > Parking.MAX_INHERITED_BYTES) {
      return false;
    }
    subKeys.addAll(parked);
    bytes += Parking.bytesOf(parked);
    while (bytes > Parking.MAX_INHERITED_BYTES && shortened < subKeys.size()) {
      ParkedSubKey whole = subKeys.get(shortened);
      ParkedSubKey brief =
          whole.error().length() > DROPPED_ERROR.length() ? whole.withError(DROPPED_ERROR) : whole;
      bytes -= Parking.bytesOf(List.of(whole)) - Parking.bytesOf(List.of(brief));
      subKeys.set(shortened++, brief);
    }
    return bytes <= Parking.MAX_INHERITED_BYTES;
  }

  List<ParkedSubKey> subKeys() {
    return List.copyOf(subKeys);
  }
}
