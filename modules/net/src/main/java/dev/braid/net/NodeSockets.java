package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A node's loop, and how it shares the work on its sockets with its I/O threads and its fronts. */
final class NodeSockets implements SocketWork.Clients {
  /** So much for one peer is a full log's entry, which does not wait for the turn's end. */
  private static final long LARGE_WRITE_BYTES = 512 << 10;

  final NettyLoop loop;
  final ClientSockets clients;
  final Fronts fronts;
  final SideLoops sides;

  final Fronts.Gate gate;

  private final IoThreads ioThreads;
  private final Queue<NettyConnection> peersToWrite;

  /** With so many of each. */
  NodeSockets(int helpers, BufferLimits limits, Fronts.Gate gate, Consumer<Throwable> onFailure) {
    this.gate = gate;
    loop = NettyLoop.ofNode("braid-loop", this, onFailure);
    peersToWrite = loop.sockets.toWrite;
    clients =
        new ClientSockets(
            new PrincipalQueues<>(ClientTurn::read),
            new ClientWrites(limits),
            new SlowClients(limits, loop::wake));
    ioThreads = new IoThreads(helpers, onFailure);
    fronts = new Fronts(this, helpers, limits, onFailure);
    sides = new SideLoops(loop, gate.threadCpuNanos(), onFailure);
  }

  @Override
  public boolean beginTurn() {
    sides.beginTurn();
    return !sides.holdsPeers();
  }

  @Override
  public void read() {
    sides.post();
    if (loop.isLoaded() && hasLargeWrite()) {
      ioThreads.writeToPeers(peersToWrite, loop);
    }
    fronts.coreUse.sample();
    fronts.collect();
    if (!sides.holdsClients()) {
      clients.reads().serveFor(SocketWork.CLIENTS_NANOS);
      sides.post();
    }
    clients.slowClients().trim();
  }

  private boolean hasLargeWrite() {
    for (NettyConnection peer : peersToWrite) {
      if (peer.queuedBytes() >= LARGE_WRITE_BYTES) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void write() {
    sides.post();
    ioThreads.writeToPeers(peersToWrite, loop);
    fronts.post();
    ioThreads.writeToClients(clients.writes().waiting, loop);
  }

  @Override
  public void writeLast() {
    sides.stop();
    finishWrites();
    fronts.stop();
    finishWrites();
    ioThreads.stop();
  }

  private void finishWrites() {
    while (ioThreads.finishDone()
        || !peersToWrite.isEmpty()
        || !clients.writes().waiting.isEmpty()) {
      write();
    }
  }

  @Override
  public boolean isEmpty() {
    return (clients.reads().isEmpty() || sides.holdsClients())
        && clients.writes().waiting.isEmpty()
        && !fronts.haveOrders()
        && !sides.haveUnposted();
  }

  @Override
  public List<Long> helpersBusyNanos() {
    return Stream.concat(fronts.busyNanos().stream(), sides.busyNanos().stream()).toList();
  }

  @Override
  public long waitNanos() {
    return clients.reads().longestWaitNanos(ClientTurn::queuedAt) + fronts.waitNanos();
  }
}
