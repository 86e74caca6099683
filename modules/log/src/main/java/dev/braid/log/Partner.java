package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;

/**
 * The process of the one voter that a replica has left while the third is out. Until that process
 * has ended, a disk that names it rejoins only under a new epoch that it has recorded. So of all
 * the copies of that disk, and of its memo, only one does ({@code testing/models/resume.pml}).
 */
public record Partner(ReplicaId id, long process, ReplicaId absent) {}
