package dev.braid.protocol.model;

import dev.braid.api.Address;

/** A node, as it registers itself. Replicas of a log never share a {@code machine}. */
public record NodeInfo(int id, Address address, String zone, String machine) {}
