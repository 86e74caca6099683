package dev.braid.protocol.model;

/** A place in a lane. */
public record LaneOffset(long lane, long offset) {}
