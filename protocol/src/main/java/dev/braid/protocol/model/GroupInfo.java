package dev.braid.protocol.model;

/** A consumer group. A seek replaces it with one of the same name and a higher ID. */
public record GroupInfo(int id, int topic, String name, GroupSettings settings) {}
