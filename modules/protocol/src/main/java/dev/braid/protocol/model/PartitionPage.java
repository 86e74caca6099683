package dev.braid.protocol.model;

/**
 * What a read of one partition found.
 *
 * @param start the first offset that retention has left
 * @param end the offset of the next message
 * @param page from the offset that was asked for. It is empty if that is not between the two
 */
public record PartitionPage(long start, long end, Page page) {}
