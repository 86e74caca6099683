package dev.braid.protocol.model;

/** A node, as it introduces itself. Replicas of a log never share a {@code machine}. */
public record NodeInfo(int id, Address address, String zone, String machine) {}
