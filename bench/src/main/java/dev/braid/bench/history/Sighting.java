package dev.braid.bench.history;

/**
 * One call of a worker's handler.
 *
 * @param order as in {@link Send}, read from the payload, like {@code serial}
 * @param group an index into the workload's groups; one past the last is the final reread
 * @param id a fingerprint of the ID that it came with
 * @param digest of the key, sub-key and payload that arrived
 */
public record Sighting(
    long order,
    long serial,
    int group,
    int worker,
    long at,
    long lane,
    long offset,
    int id,
    int digest) {}
