package dev.braid.protocol.model;

import dev.braid.api.TopicSettings;

/**
 * A topic. Its ID is never reused, even if its name is.
 *
 * @param owner the principal that created it, whose quotas it counts against
 */
public record TopicInfo(
    int id,
    String name,
    int startingLanes,
    TopicSettings settings,
    long createdMillis,
    String owner) {}
