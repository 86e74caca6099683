package dev.braid.log.replica;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * The voters of a log that the controller says are down.
 *
 * @param current the controller is answering this node
 * @param worthAPledge the controller could still answer while another of the voters restarts
 */
public record Outage(List<ReplicaId> down, boolean current, boolean worthAPledge) {}
