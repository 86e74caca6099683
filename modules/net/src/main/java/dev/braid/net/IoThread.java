package dev.braid.net;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Makes the system calls for a share of a node's clients, so that its loop need not. Frames and
 * replies cross between the two threads in one batch a turn.
 */
final class IoThread {
  /** With this much waiting for the loop, a socket that delivers more is no longer read. */
  static final long OUTSTANDING_BYTES = 2 << 20;

  /** Each socket is read once more before it is paused. Past its share of this, none is. */
  private static final long NODE_OUTSTANDING_BYTES = 32 << 20;

  /** What a frame costs beyond its bytes, so that tiny ones are bounded too. */
  static final int EVENT_BYTES = 96;

  /** With its share of this on the heap to write, none of this thread's connections is writable. */
  private static final long NODE_UNWRITTEN_BYTES = 32 << 20;

  private static final AttributeKey<Client> CLIENT = AttributeKey.valueOf("braid-client");

  final SingleThreadIoEventLoop thread;

  private final NettyLoop loop;
  private final LoopInbox inbox;

  /** This thread's present share of a limit for the whole node. */
  private final LongUnaryOperator share;

  private final AtomicLong outstandingBytes = new AtomicLong();

  // Owned by this thread.
  private final SlowClients slowClients;
  private final WaitingSockets waiting;
  private final Pace pace = new Pace();
  private final DirectWriter directWriter = new DirectWriter();
  private final List<Client> paused = new ArrayList<>();
  private final Runnable endTurn = this::endTurn;
  private List<Runnable> events = new ArrayList<>();
  private long eventBytes;

  /** Written only by this thread: the bytes of replies that it has taken off the heap. */
  private final AtomicLong takenBytes = new AtomicLong();

  // Owned by the loop.
  private long chargedBytes;
  private final Consumer<DirectWriter> resume = unused -> resume();
  private List<Consumer<DirectWriter>> posted = new ArrayList<>();

  IoThread(
      String name,
      NettyLoop loop,
      LoopInbox inbox,
      SlowClients slowClients,
      LongUnaryOperator share) {
    this.share = share;
    this.slowClients = slowClients;
    this.thread = Transport.newThread(name);
    this.waiting = new WaitingSockets(thread);
    this.loop = loop;
    this.inbox = inbox;
  }

  /** From any thread. Takes on a socket that has just been accepted. */
  void adopt(Channel socket, Connection.Listener listener) {
    Client client = new Client(socket, NettyConnection.accepted(loop, listener, socket, this));
    socket.attr(CLIENT).set(client);
    client.gate.guard(client::hasRoom, client::awaitRoom);
    socket.pipeline().addLast(slowClients.new Watch(client.reader), client.reader);
    thread.register(socket).addListener(registered -> client.watch());
  }

  /** From the loop. Runs a task on this thread, in order, with the rest of the loop's turn. */
  void post(Consumer<DirectWriter> task) {
    if (posted.isEmpty()) {
      loop.atEndOfTurn(this::sendPosted);
    }
    posted.add(task);
  }

  /**
   * From the loop. Counts replies that are queued for this thread; negative if they are dropped.
   */
  void charge(long bytes) {
    chargedBytes += bytes;
  }

  void onTaken(long bytes) {
    takenBytes.setRelease(takenBytes.getPlain() + bytes);
  }

  /** From the loop. Once replies are off the heap, {@link SlowClients} bounds them. */
  boolean hasRoom() {
    return chargedBytes - takenBytes.get() < share.applyAsLong(NODE_UNWRITTEN_BYTES);
  }

  PrincipalQueues.Queue queueOf(String principal) {
    return inbox.principals.of(principal);
  }

  /** A principal's queue has gained an event that no socket delivered. */
  void wakeInbox() {
    inbox.wake();
  }

  /** From the loop. Stops reading a socket, or starts again. */
  void setThrottled(Channel socket, boolean throttled) {
    post(
        unused -> {
          Client client = socket.attr(CLIENT).get();
          client.isThrottled = throttled;
          client.readIfAllowed();
        });
  }

  /** From the loop. Passes the socket to the loop's thread, behind the frames already read. */
  void release(Channel socket) {
    post(unused -> socket.attr(CLIENT).getAndSet(null).leave());
  }

  private void sendPosted() {
    List<Consumer<DirectWriter>> tasks = posted;
    posted = new ArrayList<>();
    thread.execute(
        () -> {
          beginTurn();
          pace.count(1);
          tasks.forEach(task -> task.accept(directWriter));
        });
  }

  private void beginTurn() {
    if (pace.beginTurn()) {
      thread.executeAfterEventLoopIteration(endTurn);
    }
  }

  private void hand(Runnable event, int bytes) {
    beginTurn();
    events.add(event);
    eventBytes += EVENT_BYTES + bytes;
  }

  private void endTurn() {
    handOver();
    pace.endTurn();
  }

  private void awaitLoop() {
    handOver();
    while (outstandingBytes.get() > OUTSTANDING_BYTES && !loop.thread.isShuttingDown()) {
      LockSupport.parkNanos(Clock.MILLISECOND);
    }
  }

  private void handOver() {
    if (!events.isEmpty()) {
      long bytes = eventBytes;
      boolean anyPaused = !paused.isEmpty();
      pace.count(events.size());
      events.add(() -> onHandled(bytes, anyPaused));
      outstandingBytes.addAndGet(bytes);
      inbox.add(events);
      events = new ArrayList<>();
      eventBytes = 0;
    }
  }

  /** On the loop. */
  private void onHandled(long bytes, boolean anyPaused) {
    outstandingBytes.addAndGet(-bytes);
    if (anyPaused) {
      post(resume);
    }
  }

  private void resume() {
    for (Client client : paused) {
      client.isPaused = false;
      client.readIfAllowed();
    }
    paused.clear();
  }

  /** It counts against its principal's queue, if it has one, from the time that it is read. */
  private record Read(NettyConnection connection, byte[] frame, PrincipalQueues.Queue queue)
      implements Runnable {
    Read {
      if (queue != null) {
        queue.onArriving(EVENT_BYTES + frame.length);
      }
    }

    @Override
    public void run() {
      connection.onFrame(frame);
      if (queue != null) {
        queue.onArriving(-EVENT_BYTES - frame.length);
      }
    }
  }

  /** An accepted socket, as this thread sees it. */
  private final class Client implements FrameReader.Sink {
    final Channel socket;
    final NettyConnection connection;
    final FrameReader reader = new FrameReader(this);
    final ReadGate gate;
    boolean isPaused;
    boolean isThrottled;
    boolean isHalted;
    volatile boolean hasLeft;

    Client(Channel socket, NettyConnection connection) {
      this.socket = socket;
      this.connection = connection;
      this.gate = ReadGate.of(socket);
    }

    boolean hasRoom() {
      return isHalted || connection.queue() == null || connection.queue().hasRoom();
    }

    void awaitRoom() {
      waiting.add(connection.queue(), this::onRoom);
    }

    private void onRoom() {
      if (!isHalted) {
        gate.open();
        readIfAllowed();
      }
    }

    void watch() {
      socket
          .closeFuture()
          .addListener(
              closed -> {
                if (!hasLeft) {
                  hand(connection::onSocketClosed, 0);
                }
              });
    }

    @Override
    public void onFrame(byte[] frame) {
      if (connection.isDeaf()) {
        halt();
        return;
      }
      hand(new Read(connection, frame, connection.queue()), frame.length);
      if (!isPaused && outstandingBytes.get() + eventBytes > OUTSTANDING_BYTES) {
        isPaused = true;
        paused.add(this);
        socket.config().setAutoRead(false);
        if (outstandingBytes.get() + eventBytes > share.applyAsLong(NODE_OUTSTANDING_BYTES)) {
          awaitLoop();
        }
      }
    }

    @Override
    public void onReceiving() {
      hand(connection::onReceiving, 0);
    }

    /** Only the loop can tell, from the frames before this one, whether a node is sending it. */
    @Override
    public void onLarge(long bytes) {
      halt();
      hand(() -> connection.onLarge(bytes), 0);
    }

    void leave() {
      halt();
      if (socket.pipeline().get(SlowClients.Watch.class) != null) {
        socket.pipeline().remove(SlowClients.Watch.class);
      }
      socket
          .deregister()
          .addListener(
              left -> {
                hasLeft = true;
                hand(this::arrive, 0);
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

    /** A halted socket may have moved to the loop, and is no longer this thread's to stop. */
    void readIfAllowed() {
      if (!isHalted) {
        socket.config().setAutoRead(!isPaused && !isThrottled && !gate.isShut());
      }
    }

    private void halt() {
      isHalted = true;
      gate.open();
      socket.config().setAutoRead(false);
    }
  }
}
