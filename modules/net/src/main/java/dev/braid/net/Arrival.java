package dev.braid.net;

import java.net.SocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An accepted socket, on its way to the loop.
 *
 * @param awaitsAnswer whether all that follows its first frame waits, unread, until the broker has
 *     answered that and left the connection open
 * @param evicted completes if it must be closed, to make room for another stranger
 * @param onSettled run on the loop, once it has been answered or closed
 */
record Arrival(
    SocketStream stream,
    SocketAddress address,
    Optional<String> certifiedName,
    boolean awaitsAnswer,
    CompletableFuture<Void> evicted,
    Runnable onSettled) {}
