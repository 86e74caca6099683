package dev.braid.broker.relay;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A relay's connection to one node, for one principal. Only a window of requests is on its way at a
 * time, so a crowd waits here, spread over the relays, and not in front of the node that it is
 * crowding.
 */
final class Outlet implements Connection.Listener {
  private static final int WAITING_WEIGHT = 2 << 20;
  private static final long REDIAL_NANOS = 50 * Clock.MILLISECOND;

  /**
   * A request is refused if others have waited this long, before it would be resent. A queue is
   * fairer than retries, of which some lose again and again.
   */
  private static final long WAITING_NANOS = Clock.SECOND;

  private static final long EXCUSED_NANOS = 500 * Clock.MILLISECOND;

  /** A node that is silent for this long has lost the connection. */
  private static final long LOST_NANOS = 2 * Clock.SECOND;

  private static final long IDLE_NANOS = 60 * Clock.SECOND;

  private record Waiting(PeerMessage.Relayed request, long since) {}

  private final NodeContext node;
  private final int to;
  private final String principal;
  private final Consumer<PeerMessage.RelayedBack> replies;
  private final ForwardingRoom.Charge charge;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private Connection connection;
  private boolean welcomed;
  private long waitingWeight;
  private RelayWindow inFlight = new RelayWindow();
  private long silentSince;
  private boolean crowded;
  private long lostAt;
  private long redialAt;

  Outlet(
      NodeContext node,
      int to,
      String principal,
      ForwardingRoom room,
      Consumer<PeerMessage.RelayedBack> replies) {
    this.principal = principal;
    this.charge = room.chargeTo(principal);
    this.node = node;
    this.to = to;
    this.replies = replies;
  }

  /** Whether the node is reading, but too slowly. If it is silent, another way may do better. */
  boolean isBackedUp() {
    return isFull() && silentNanos() < EXCUSED_NANOS;
  }

  private boolean isFull() {
    return waitingWeight >= WAITING_WEIGHT
        || !charge.hasRoom()
        || (!waiting.isEmpty() && node.nanos() - waiting.peek().since >= WAITING_NANOS);
  }

  /** It may be lost, as it may on any connection. */
  void send(PeerMessage.Relayed request) {
    if (silentNanos() > LOST_NANOS) {
      hangUp();
    }
    if (connection == null && node.nanos() >= redialAt) {
      dial();
    }
    if (connection == null || isFull()) {
      lostAt = node.nanos();
    } else {
      waiting.add(new Waiting(request, node.nanos()));
      waitingWeight += Inlet.weigh(request);
      pump();
    }
  }

  /** A node that was behind when it last spoke is expected to be slow in speaking again. */
  Reply.Reached reach() {
    long silent = crowded && silentNanos() < EXCUSED_NANOS ? 0 : silentNanos();
    return new Reply.Reached(
        to, (node.nanos() - lostAt) / Clock.MILLISECOND, silent / Clock.MILLISECOND);
  }

  /** Whether it has been closed, and can be forgotten. */
  boolean closeIfIdle() {
    boolean idle = node.nanos() - Math.max(silentSince, lostAt) > IDLE_NANOS;
    boolean isInTheWay = !charge.hasRoom() && silentNanos() > LOST_NANOS;
    if ((idle || isInTheWay) && connection != null) {
      hangUp();
    }
    return idle;
  }

  private long silentNanos() {
    return inFlight.isEmpty() ? 0 : node.nanos() - silentSince;
  }

  private void pump() {
    while (inFlight.hasRoom() && !waiting.isEmpty()) {
      PeerMessage.Relayed request = waiting.poll().request;
      silentSince = inFlight.isEmpty() ? node.nanos() : silentSince;
      waitingWeight -= Inlet.weigh(request);
      inFlight.onSent(node.nanos(), Inlet.weigh(request));
      connection.send(PeerMessage.CODEC.encode(request));
    }
    charge.set(waitingWeight + inFlight.weight());
  }

  private void dial() {
    node.directory()
        .node(to)
        .ifPresent(status -> connection = node.peers().connect(status.info().address(), this));
    if (connection != null && !principal.isEmpty()) {
      connection.send(PeerMessage.CODEC.encode(new PeerMessage.RelayingFor(principal)));
    }
  }

  private void hangUp() {
    connection.close();
    connection = null;
    welcomed = false;
    crowded = false;
    waiting.clear();
    waitingWeight = 0;
    inFlight = new RelayWindow();
    charge.set(0);
    lostAt = node.nanos();
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    try {
      if (from == connection) {
        silentSince = node.nanos();
        crowded = inFlight.isCrowded();
        read(frame);
        pump();
      }
    } catch (MalformedException e) {
      onClosed(from);
    }
  }

  private void read(byte[] frame) {
    switch (welcomed ? PeerMessage.CODEC.decode(frame) : Reply.CODEC.decode(frame)) {
      case Reply.Welcome welcome when welcome.node() == to -> welcomed = true;
      case PeerMessage.RelayedBack back -> {
        inFlight.onTaken(node.nanos(), back.weight());
        replies.accept(back);
      }
      case PeerMessage.Taken taken -> inFlight.onTaken(node.nanos(), taken.weight());
      default -> throw new MalformedException("it does not answer as node " + to);
    }
  }

  @Override
  public void onClosed(Connection closed) {
    if (closed == connection) {
      hangUp();
      redialAt = node.nanos() + REDIAL_NANOS;
    }
  }
}
