package dev.braid.broker.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.log.Marks;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;

/**
 * A node, as the logs on one loop see it. They only read its metadata and its facts, which may be
 * copies that follow behind, and they reach it only through its outbox.
 *
 * @param marks this loop's own
 */
public record LogContext(
    Host host,
    BrokerSettings settings,
    Disk disk,
    Marks marks,
    ClusterMetadata metadata,
    Outbox peers,
    ClusterTime clock,
    BufferLimits buffers,
    NodeFacts facts)
    implements LoopContext {}
