package dev.braid.broker.lane;

import dev.braid.protocol.model.Range;

/** The messages of a lane that are in a range, between two offsets, and no older than a time. */
public record PageRequest(long lane, Range range, long from, long limit, long sinceMillis) {}
