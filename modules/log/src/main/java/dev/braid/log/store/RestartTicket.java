package dev.braid.log.store;

import dev.braid.log.EntryId;
import dev.braid.protocol.model.ReplicaId;

/** What a replica stores as it stops cleanly: the peer that can confirm it, and the log's end. */
public record RestartTicket(ReplicaId holder, long id, EntryId last) {}
