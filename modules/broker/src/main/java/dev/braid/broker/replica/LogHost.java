package dev.braid.broker.replica;

import dev.braid.broker.cluster.Client;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/**
 * A loop for logs that is not their node's own.
 *
 * <p>Both queues must keep their order and lose nothing, since the fence depends on that: see
 * testing/models/fence.pml. They may take any time.
 *
 * @param disk the node's, but calling back on this loop
 * @param toLogs runs the node's tasks on this loop
 * @param toNode runs this loop's tasks on the node's
 * @param clients called on the node's loop, with each request. It gives a client that this loop may
 *     use: always the same one, with that request's {@link Client#rowKey} and {@link
 *     Client#relayMillis}
 */
public record LogHost(
    Host host, Disk disk, Executor toLogs, Executor toNode, UnaryOperator<Client> clients) {}
