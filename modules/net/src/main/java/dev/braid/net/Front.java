package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A loop that works clients' sockets for the node's loop: it polls, decrypts, cuts frames, encrypts
 * and writes. Principals share its turns as they do the node's. Its methods run on its own thread.
 */
final class Front implements SocketWork.Clients {
  final NettyLoop loop;
  final ClientSockets clients;
  final ReadCredit credit;
  final Mailbox fromNode;
  final Mailbox toNode;
  final CoreUse coreUse;

  /** Not to be used on this thread. */
  private final ClientWrites nodeWrites;

  /** The sockets that the node has asked for since the last write. */
  private final List<FrontSocket> recalled = new ArrayList<>();

  /** Of the replies that have come since then, for which the node is still charged. */
  private long replyBytes;

  /** One of so many. Its thread starts with its first socket. */
  Front(NodeSockets node, int fronts, BufferLimits limits, Consumer<Throwable> onFailure) {
    loop = NettyLoop.ofNode("braid-front", this, onFailure);
    clients =
        new ClientSockets(
            new PrincipalQueues<>(ClientTurn::read),
            new ClientWrites(limits),
            node.clients.slowClients().forAnotherLoop(loop::wake));
    credit = new ReadCredit(clients.reads(), limits, fronts);
    fromNode = new Mailbox(loop);
    toNode = new Mailbox(node.loop);
    coreUse = new CoreUse(loop::load, node.gate.threadCpuNanos());
    nodeWrites = node.clients.writes();
  }

  void onReply(long bytes) {
    replyBytes += bytes;
  }

  void onRecalled(FrontSocket socket) {
    recalled.add(socket);
  }

  /** Replies go first, since they have waited for a commit already. */
  @Override
  public void read() {
    coreUse.sample();
    fromNode.collect();
    write();
    clients.reads().serveFor(SocketWork.CLIENTS_NANOS);
    clients.slowClients().trim();
    toNode.post();
  }

  @Override
  public void write() {
    while (!clients.writes().waiting.isEmpty()) {
      clients.writes().waiting.remove().write();
    }
    recalled.forEach(FrontSocket::leave);
    recalled.clear();
    if (replyBytes > 0) {
      toNode.add(new Written(nodeWrites, replyBytes));
      replyBytes = 0;
    }
    toNode.post();
  }

  private record Written(ClientWrites nodeWrites, long bytes) implements Runnable {
    @Override
    public void run() {
      nodeWrites.charge(-bytes);
    }
  }

  @Override
  public void writeLast() {
    fromNode.collect();
    write();
  }

  @Override
  public boolean isEmpty() {
    return clients.reads().isEmpty() && clients.writes().waiting.isEmpty();
  }

  @Override
  public long waitNanos() {
    return clients.reads().longestWaitNanos(ClientTurn::queuedAt);
  }
}
