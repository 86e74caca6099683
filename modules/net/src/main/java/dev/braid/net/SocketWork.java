package dev.braid.net;

import dev.braid.protocol.port.Clock;
import java.util.LinkedList;
import java.util.Queue;

/**
 * The connections of one loop that have bytes to read or to write. Those that it has dialled, and
 * its peers', go first, and all in every turn. A node's clients follow.
 */
@SuppressWarnings("JdkObsolete") // An ArrayDeque that cannot grow on a full heap forgets them all.
final class SocketWork {
  /** A turn reads clients' sockets for so long. Then peers, timers and the disk go on. */
  private static final long CLIENTS_NANOS = Clock.MILLISECOND / 2;

  /** So much for one peer is a full log's entry, which does not wait for the turn's end. */
  private static final long LARGE_WRITE_BYTES = 512 << 10;

  final SocketStream.Buffers buffers = new SocketStream.Buffers();

  /** A connection is in each at most once. */
  final Queue<NettyConnection> toRead = new LinkedList<>();

  final Queue<NettyConnection> toWrite = new LinkedList<>();

  /** Null unless the loop is a node's. */
  private final ClientSockets clients;

  private final NettyLoop loop;

  SocketWork(NettyLoop loop, ClientSockets clients) {
    this.loop = loop;
    this.clients = clients;
  }

  void read() {
    for (int left = toRead.size(); left > 0; left--) {
      toRead.remove().read();
    }
    if (clients != null) {
      if (loop.isLoaded() && hasLargeWrite()) {
        clients.ioThreads().writeToPeers(toWrite, loop);
      }
      clients.reads().serveFor(CLIENTS_NANOS);
      clients.slowClients().trim();
    }
  }

  long clientWaitNanos() {
    return clients == null ? 0 : clients.reads().longestWaitNanos(it -> it.queuedAt);
  }

  private boolean hasLargeWrite() {
    for (NettyConnection peer : toWrite) {
      if (peer.queuedBytes() >= LARGE_WRITE_BYTES) {
        return true;
      }
    }
    return false;
  }

  void write() {
    if (clients != null) {
      clients.ioThreads().writeToPeers(toWrite, loop);
      clients.ioThreads().writeToClients(clients.writes().waiting, loop);
      return;
    }
    while (!toWrite.isEmpty()) {
      toWrite.remove().write();
    }
  }

  /** Returns once all that was sent has been written, on whichever thread. */
  void writeLast() {
    while ((clients != null && clients.ioThreads().finishDone()) || hasWrites()) {
      write();
    }
    if (clients != null) {
      clients.ioThreads().stop();
    }
  }

  boolean isEmpty() {
    return toRead.isEmpty() && (clients == null || clients.reads().isEmpty()) && !hasWrites();
  }

  private boolean hasWrites() {
    return !toWrite.isEmpty() || (clients != null && !clients.writes().waiting.isEmpty());
  }
}
