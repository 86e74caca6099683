package dev.braid.net;

import static java.util.Objects.requireNonNull;

import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.IoSide;
import dev.braid.protocol.port.MemoryAccount;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the system calls for a share of a node's clients, to take that work off the node's event
 * loop. Frames and replies cross between the two threads in one batch per loop iteration (a turn).
 */
final class IoThread {
  /** What a frame costs beyond its bytes, so that tiny ones are bounded too. */
  static final int EVENT_BYTES = 96;

  private static final AttributeKey<Client> CLIENT = AttributeKey.valueOf("braid-client");

  final SingleThreadIoEventLoop thread;

  private final NettyLoop ownLoop;
  private final Host host;
  private final NettyLoop loop;
  private final LoopInbox inbox;
  private final PrincipalSockets anonymous;

  // Owned by this thread.
  private final Runnable flushEvents = this::flushEvents;
  private List<Runnable> events = new ArrayList<>();

  // Owned by the loop.
  private final Map<String, PrincipalSockets> byPrincipal = new HashMap<>();
  private List<Consumer<DirectWriter>> posted = new ArrayList<>();

  IoThread(NettyLoop ownLoop, Host host, NettyLoop loop, LoopInbox inbox, MemoryAccount anonymous) {
    this.ownLoop = ownLoop;
    this.host = host;
    this.thread = ownLoop.thread;
    this.loop = loop;
    this.inbox = inbox;
    this.anonymous = new PrincipalSockets(anonymous, thread);
    byPrincipal.put(anonymous.principal(), this.anonymous);
  }

  /** From any thread. Registers a socket that has just been accepted. */
  void adopt(Channel socket, Connection.Listener listener) {
    Client client =
        new Client(socket, NettyConnection.accepted(loop, listener, socket, this, anonymous));
    socket.attr(CLIENT).set(client);
    socket.pipeline().addLast(anonymous.slowClients.new Watch(client.reader), client.reader);
    thread.register(socket).addListener(registered -> client.watch());
  }

  /** From the loop. Runs a task on this thread, in order, with the rest of the loop's turn. */
  void post(Consumer<DirectWriter> task) {
    if (posted.isEmpty()) {
      loop.atEndOfTurn(this::sendPosted);
    }
    posted.add(task);
  }

  PrincipalQueues.Queue queueOf(MemoryAccount principal) {
    return inbox.principals.of(principal);
  }

  /** From the loop. What the socket reads from now on is charged to that principal. */
  PrincipalSockets chargeTo(MemoryAccount principal, Channel socket) {
    PrincipalSockets sockets =
        byPrincipal.computeIfAbsent(
            principal.principal(), name -> new PrincipalSockets(principal, thread));
    post(unused -> socket.attr(CLIENT).get().chargeTo(sockets));
    return sockets;
  }

  /** From the loop. Passes the socket to the loop's thread, behind the frames already read. */
  void release(Channel socket) {
    post(unused -> socket.attr(CLIENT).getAndSet(null).leave());
  }

  /** From the loop. Empty if the socket has left this thread. */
  Optional<IoSide> sideOf(Channel socket, NettyConnection connection) {
    return Optional.ofNullable(socket.attr(CLIENT).get())
        .map(client -> new Side(client, connection.alsoWrittenOn(ownLoop), host));
  }

  private record Side(Client client, Connection writer, Host host) implements IoSide {
    @Override
    public void send(byte[] frame) {
      writer.send(frame);
    }

    @Override
    public void intercept(Predicate<byte[]> handler) {
      client.interceptor = handler;
    }
  }

  private void sendPosted() {
    List<Consumer<DirectWriter>> tasks = posted;
    posted = new ArrayList<>();
    ownLoop.executeNow(() -> tasks.forEach(task -> task.accept(ownLoop.directWriter)));
  }

  private void enqueue(Runnable event) {
    ownLoop.countEvent();
    if (events.isEmpty()) {
      ownLoop.atEndOfTurn(flushEvents);
    }
    events.add(event);
  }

  private void flushEvents() {
    if (!events.isEmpty()) {
      inbox.add(events);
      events = new ArrayList<>();
    }
  }

  /** An accepted socket, as this thread sees it. */
  private final class Client implements FrameReader.Sink {
    final Channel socket;
    final NettyConnection connection;
    final FrameReader reader = new FrameReader(this);
    @Nullable Predicate<byte[]> interceptor;
    PrincipalSockets principal = anonymous;
    volatile boolean hasLeft;

    Client(Channel socket, NettyConnection connection) {
      this.socket = socket;
      this.connection = connection;
      ReadGate.of(socket).chargeTo(principal, reader);
    }

    void chargeTo(PrincipalSockets sockets) {
      principal = sockets;
      ReadGate.of(socket).chargeTo(sockets, reader);
      if (socket.pipeline().get(SlowClients.Watch.class) != null) {
        socket
            .pipeline()
            .replace(SlowClients.Watch.class, null, sockets.slowClients.new Watch(reader));
      }
    }

    void watch() {
      socket
          .closeFuture()
          .addListener(
              closed -> {
                if (!hasLeft) {
                  enqueue(connection::onSocketClosed);
                }
              });
    }

    @Override
    public void onFrame(byte[] frame) {
      if (connection.discardsInput()) {
        stopReading();
      } else if (interceptor == null) {
        handToLoop(frame);
      } else {
        ownLoop.run(() -> intercept(frame));
      }
    }

    private void intercept(byte[] frame) {
      principal.onIntercepted(ownLoop);
      if (!requireNonNull(interceptor).test(frame)) {
        handToLoop(frame);
      }
    }

    private void handToLoop(byte[] frame) {
      NettyConnection.Received received = connection.new Received(frame, principal);
      principal.onRead(received.bytes());
      enqueue(received);
    }

    /**
     * Pauses reading: only the loop can tell, from the earlier frames, whether the sender is a
     * node.
     */
    @Override
    public void onLarge(long bytes) {
      stopReading();
      enqueue(() -> connection.onLarge(bytes));
    }

    void leave() {
      stopReading();
      ReadGate.of(socket).chargeTo(null, null);
      if (socket.pipeline().get(SlowClients.Watch.class) != null) {
        socket.pipeline().remove(SlowClients.Watch.class);
      }
      socket
          .deregister()
          .addListener(
              left -> {
                hasLeft = true;
                enqueue(this::arrive);
              });
    }

    /** On the loop. */
    private void arrive() {
      if (!socket.isOpen()) {
        connection.onClosed();
        return;
      }
      reader.redirect(connection);
      loop.thread
          .register(socket)
          .addListener(
              registered -> {
                connection.attach(socket);
                socket.config().setAutoRead(true);
              });
    }

    private void stopReading() {
      ReadGate.of(socket).cancelResume();
      socket.config().setAutoRead(false);
    }
  }
}
