package dev.braid.protocol.model;

/** A topic. Its ID is never reused, even if its name is. */
public record TopicInfo(
    int id, String name, int startingLanes, TopicSettings settings, long createdMillis) {}
