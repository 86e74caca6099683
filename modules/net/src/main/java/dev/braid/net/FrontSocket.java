package dev.braid.net;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.port.Connection;

/**
 * A client's socket while a {@link Front} has it. It tells the {@link AcceptedConnection} of all
 * that it hears, and carries out that one's orders. Its methods run on the front, but for {@link
 * #drainedBytes}.
 */
final class FrontSocket implements AcceptedListener {
  private final Front front;
  private final NettyConnection socket;

  /** Only to address messages to. */
  private final AcceptedConnection connection;

  private ReadCredit.Account account;
  private long replyBytes;
  private volatile long drainedBytes;
  private boolean isRecalled;
  private boolean hasBeenRead;
  private boolean isHungUp;

  /** On the node's loop, which the socket has just left. */
  FrontSocket(Front front, NettyConnection socket, AcceptedConnection connection) {
    this.front = front;
    this.socket = socket;
    this.connection = connection;
    this.drainedBytes = -socket.queuedBytes();
  }

  void join(String principal, boolean isRelay) {
    account = front.credit.accountOf(principal, isRelay);
    socket.joinLoop(
        front.loop, front.clients, this, front.clients.reads().of(principal).line(isRelay));
  }

  void chargeTo(String principal, boolean isRelay) {
    account = front.credit.accountOf(principal, isRelay);
    socket.waitIn(front.clients.reads().of(principal).line(isRelay));
  }

  void send(ByteWriter frame, boolean last) {
    replyBytes += Write.bytesOf(frame);
    front.onReply(Write.bytesOf(frame));
    socket.send(frame, last);
  }

  /** The replies that it has been given, less all that it still has queued. From any thread. */
  long drainedBytes() {
    return drainedBytes;
  }

  @Override
  public void onWritten() {
    drainedBytes = replyBytes - socket.queuedBytes();
  }

  /** The last order. It leaves once those before it are written, unless it is closing. */
  void recall() {
    isRecalled = true;
    front.onRecalled(this);
  }

  /** False if it stays: it is closing, or must leave in its turn to be read. */
  boolean leave() {
    boolean hasLeft = isRecalled && socket.leaveLoop();
    if (hasLeft) {
      isRecalled = false;
      front.toNode.add(connection::onReturned);
    }
    return hasLeft;
  }

  /** It is read at least once in a stay, so no pace of moves can leave it unread. */
  @Override
  public boolean beforeRead() {
    if (hasBeenRead) {
      return !leave();
    } else if (isRecalled) {
      front.onRecalled(this);
    }
    hasBeenRead = true;
    return true;
  }

  @Override
  public boolean beforeHangUp() {
    if (!isHungUp) {
      isHungUp = true;
      tell(connection::onHungUp);
    }
    return false;
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    account.charge(frame);
    front.toNode.add(new Inbox.Event(connection, frame, account, null));
  }

  @Override
  public void onReceiving(Connection from) {
    tell(() -> connection.onReceiving(from));
  }

  @Override
  public void onOversized(Connection from, long bytes) {
    tell(() -> connection.onOversized(from, bytes));
  }

  @Override
  public void onClosed(Connection from) {
    front.toNode.add(connection::onClosedOnFront);
    tell(() -> connection.onClosed(from));
  }

  /** Behind its frames. */
  private void tell(Runnable news) {
    front.toNode.add(new Inbox.Event(connection, null, null, news));
  }
}
