package dev.braid.broker.cluster;

import dev.braid.protocol.model.LaneInfo;

/**
 * A lane that has been quiet for long enough to merge.
 *
 * @param idleFor how long it has been idle, as a multiple of that period
 * @param parked the most sub-keys that any group has parked in it
 */
public record QuietLane(
    LaneInfo lane, double heat, double messagesPerSecond, double idleFor, int parked) {}
