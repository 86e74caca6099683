package dev.braid.broker.replica;

import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import java.util.concurrent.Executor;

/**
 * A loop for logs that is not their node's own.
 *
 * <p>Both queues must keep their order and lose nothing, since the fence depends on that: see
 * testing/models/fence.pml. They may take any time.
 *
 * @param disk the node's, but calling back on this loop
 * @param toLogs runs the node's tasks on this loop, perhaps before it returns
 * @param toNode runs this loop's tasks on the node's, after the work in hand there
 */
public record LogHost(Host host, Disk disk, Executor toLogs, Executor toNode) {}
