package dev.braid.log.replica;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * The voters of a log that are worth a pledge, since the controller says that they are down.
 *
 * @param current the controller is answering this node
 */
public record Outage(List<ReplicaId> down, boolean current) {}
