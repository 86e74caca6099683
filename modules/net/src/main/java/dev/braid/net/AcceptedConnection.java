package dev.braid.net;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.port.Connection;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An accepted connection as the node's loop sees it, whichever loop has its socket. While the
 * node's own has, calls pass straight through. While a front has, they become orders to a {@link
 * FrontSocket}, and what that hears waits in an {@link Inbox}. Its methods run on the node's loop.
 */
final class AcceptedConnection implements Connection, AcceptedListener, ClientTurn {
  /** A peer has been expedited by then, so what is left is a client's or a relay's. */
  private static final int FRAMES_BEFORE_MOVING = 2;

  private final NodeSockets node;
  private final Listener listener;
  private final SocketAddress address;
  private final Optional<String> certifiedName;
  private final Inbox inbox = new Inbox();

  /** Its methods are called only by the loop that has it. */
  private final NettyConnection socket;

  private String principal = PrincipalQueues.NAMELESS;
  private PrincipalQueues<ClientTurn>.Queue turns;
  private long queuedAt;
  private int firstFrames;
  private boolean isPeer;
  private boolean isRelay;
  private boolean closing;

  // Null while the node's loop has the socket.
  private Fronts.Link front;
  private FrontSocket onFront;

  /** Null unless the socket has been recalled: then its orders wait here until it is back. */
  private List<Runnable> heldOrders;

  // Since it last moved to a front. The second lags, as the front's figure is a cache miss.
  private long sentBytes;
  private long drainedBytes;

  /** The part of the first that is in the held orders. */
  private long heldBytes;

  private AcceptedConnection(NodeSockets node, Listener listener, Arrival arrival) {
    this.node = node;
    this.listener = listener;
    this.address = arrival.address();
    this.certifiedName = arrival.certifiedName();
    this.turns = node.clients.reads().nameless;
    this.socket = NettyConnection.accepted(arrival);
  }

  static void accept(NodeSockets node, Listener listener, Arrival arrival) {
    AcceptedConnection connection = new AcceptedConnection(node, listener, arrival);
    connection.socket.joinLoop(node.loop, node.clients, connection, connection.line());
    var unused = arrival.evicted().thenRunAsync(connection.socket::evict, node.loop.thread);
  }

  @Override
  public void send(byte[] frame) {
    send(ByteWriter.holding(frame), false);
  }

  @Override
  public void sendLast(byte[] frame) {
    send(ByteWriter.holding(frame), true);
  }

  @Override
  public void sendInPlace(ByteWriter frame) {
    send(frame, false);
  }

  private void send(ByteWriter frame, boolean last) {
    if (front == null) {
      socket.send(frame, last);
    } else if (!queuesLessThan(NettyConnection.QUEUED_BYTES + 1)) {
      close();
    } else if (!closing) {
      int bytes = Write.bytesOf(frame);
      sentBytes += bytes;
      node.clients.writes().charge(bytes);
      if (heldOrders == null) {
        front.order(new Send(onFront, frame, last));
      } else {
        heldBytes += bytes;
        heldOrders.add(() -> socket.send(frame, last));
      }
    }
  }

  private record Send(FrontSocket to, ByteWriter frame, boolean last) implements Runnable {
    @Override
    public void run() {
      to.send(frame, last);
    }
  }

  /** For whichever loop has the socket, behind all that has been sent. */
  private void order(Runnable order) {
    if (front == null) {
      order.run();
    } else if (heldOrders == null) {
      front.order(order);
    } else {
      heldOrders.add(order);
    }
  }

  @Override
  public boolean isWritable() {
    return front == null
        ? socket.isWritable()
        : !closing
            && queuesLessThan(NettyConnection.WRITABLE_BYTES)
            && node.clients.writes().hasRoom();
  }

  private boolean queuesLessThan(long bytes) {
    return sentBytes - drainedBytes < bytes || queuedBytes() < bytes;
  }

  @Override
  public long queuedBytes() {
    if (front == null) {
      return socket.queuedBytes();
    }
    drainedBytes = onFront.drainedBytes();
    return sentBytes - drainedBytes;
  }

  @Override
  public void chargeTo(String name) {
    principal = name;
    turns = node.clients.reads().of(name);
    if (closing) {
      return; // Its socket may have closed on a front.
    } else if (front == null) {
      socket.waitIn(line());
    } else if (heldOrders == null) {
      FrontSocket there = onFront;
      boolean relays = isRelay;
      front.order(() -> there.chargeTo(name, relays));
    }
  }

  @Override
  public void markAsRelay() {
    isRelay = true;
    chargeTo(principal);
  }

  private PrincipalQueues<ClientTurn>.Line line() {
    return turns.line(isRelay);
  }

  @Override
  public void runInTurn(Runnable work) {
    if (isPeer || turns == node.clients.reads().nameless) {
      work.run();
    } else {
      turns.addWork(node.loop.guarded(work));
    }
  }

  /** If a front has it, its frames may be large only once it is back. */
  @Override
  public void expedite() {
    isPeer = true;
    if (front == null && inbox.isEmpty()) {
      socket.expedite();
    } else {
      recall();
    }
  }

  @Override
  public Optional<String> certifiedName() {
    return certifiedName;
  }

  @Override
  public long remoteEnd() {
    return MachineNumber.endOf(address);
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      order(socket::close);
    }
  }

  /** A socket that has come back is not read until the frames that came before it are handled. */
  @Override
  public boolean beforeRead() {
    if (!inbox.isEmpty()) {
      return false;
    } else if (isPeer) {
      socket.expedite();
      return true;
    } else if (firstFrames < FRAMES_BEFORE_MOVING || !node.fronts.takeAnother()) {
      return true;
    }
    return !moveToFront();
  }

  private boolean moveToFront() {
    if (!socket.leaveLoop()) {
      return false;
    }
    front = node.fronts.assign(this);
    FrontSocket there = new FrontSocket(front.front, socket, this);
    String name = principal;
    boolean relays = isRelay;
    onFront = there;
    sentBytes = 0;
    drainedBytes = there.drainedBytes();
    front.order(() -> there.join(name, relays));
    return true;
  }

  boolean isOnAFront() {
    return front != null;
  }

  /** Asks for the socket back, if a front has it. */
  void recall() {
    if (front != null && heldOrders == null) {
      front.order(onFront::recall);
      heldOrders = new ArrayList<>();
      front.onRecalled(this);
    }
  }

  void onReturned() {
    List<Runnable> orders = heldOrders;
    leaveFront();
    socket.joinLoop(node.loop, node.clients, this, line());
    orders.forEach(Runnable::run);
  }

  /** The listener hears of it in the inbox's turn. */
  void onClosedOnFront() {
    closing = true;
    leaveFront();
  }

  private void leaveFront() {
    node.clients.writes().charge(-heldBytes);
    front.onLeft(this);
    front = null;
    onFront = null;
    heldOrders = null;
    heldBytes = 0;
  }

  void onEvent(Inbox.Event event) {
    if (inbox.isEmpty()) {
      awaitTurn();
    }
    inbox.add(event);
  }

  private void awaitTurn() {
    queuedAt = System.nanoTime();
    line().add(this, false);
  }

  @Override
  public long queuedAt() {
    return queuedAt;
  }

  @Override
  public void read() {
    node.loop.onClientRead();
    do {
      handle(inbox.remove());
    } while (!inbox.isEmpty() && !node.clients.reads().isQuantumSpent());
    if (!inbox.isEmpty()) {
      awaitTurn();
    } else if (front == null && !closing) {
      socket.onReadable();
    }
  }

  private void handle(Inbox.Event event) {
    if (event.frame == null) {
      node.loop.run(event.news);
      return;
    } else if (!closing) {
      node.loop.run(new FrameArrival(listener, this, event.frame));
    }
    event.account.onHandled(event.frame);
  }

  /** Its last frames have been handled, and the replies to those go first. */
  void onHungUp() {
    if (!closing) {
      closing = true;
      order(socket::onHungUp);
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    firstFrames = Math.min(firstFrames + 1, FRAMES_BEFORE_MOVING);
    listener.onFrame(this, frame);
  }

  @Override
  public void onReceiving(Connection from) {
    if (!closing) {
      listener.onReceiving(this);
    }
  }

  @Override
  public void onOversized(Connection from, long bytes) {
    if (!closing) {
      listener.onOversized(this, bytes);
    }
  }

  @Override
  public void onClosed(Connection from) {
    closing = true;
    listener.onClosed(this);
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
