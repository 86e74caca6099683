package dev.braid.broker.cluster;

import java.util.List;
import java.util.Optional;

/**
 * A log has committed the metadata's topics and groups as of this version.
 *
 * @param sealsKnown whether the metadata has heard of all its seals, and so of their children
 * @param unusedSince where the metadata was when its leader's replica started, if the log has saved
 *     no message since
 * @param recalled the versions of the departures whose workers have let go of its slices
 */
public record Adopted(
    int log,
    long version,
    boolean sealsKnown,
    Strays strays,
    Optional<History.Point> unusedSince,
    List<Long> recalled) {}
