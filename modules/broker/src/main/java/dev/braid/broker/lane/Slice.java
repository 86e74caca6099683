package dev.braid.broker.lane;

import dev.braid.protocol.model.Range;

/**
 * The part of a lane that one worker of a group reads: a range of positions, from an offset.
 *
 * @param grant names this slice with this worker, and fences every earlier one
 * @param worker 0 if it has none
 */
public record Slice(long grant, Range range, long offset, long worker) {}
