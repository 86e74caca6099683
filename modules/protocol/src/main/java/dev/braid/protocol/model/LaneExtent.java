package dev.braid.protocol.model;

import java.util.List;

/**
 * Where a span of time lies in a lane. Its messages are between the offsets {@code from} and {@code
 * to}. Others may be there too, if the clocks have gone far back.
 *
 * @param start the first offset that retention has left
 * @param end the offset of the next message
 * @param bornMillis no message of the lane's ancestors is later than this time of day
 * @param droppedMillis no message below {@code start} is later than this time of day
 * @param closed whether it takes no appends, being sealed or frozen
 * @param children empty unless it is sealed
 */
public record LaneExtent(
    long start,
    long from,
    long to,
    long end,
    long bornMillis,
    long droppedMillis,
    boolean closed,
    List<LaneInfo> children) {}
