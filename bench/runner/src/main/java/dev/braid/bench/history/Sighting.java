package dev.braid.bench.history;

/**
 * One message in one call of a worker's handler.
 *
 * @param order as in {@link Send}, read from the payload, like {@code serial}
 * @param group an index into the workload's groups; one past the last is the final reread
 * @param at when the call began, plus a nanosecond for each message before this one in its batch
 * @param until when the call ended
 * @param id a fingerprint of the ID that it came with
 * @param digest of the key, sub-key and payload that arrived
 */
public record Sighting(
    long order,
    long serial,
    int group,
    int worker,
    long at,
    long until,
    long lane,
    long offset,
    int id,
    int digest) {
  public Sighting endedAt(long end) {
    return new Sighting(
        order, serial, group, worker, at, Math.max(at, end), lane, offset, id, digest);
  }

  public boolean isInSameCallAs(Sighting other) {
    return worker == other.worker && until == other.until;
  }
}
