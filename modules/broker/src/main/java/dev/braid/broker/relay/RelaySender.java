package dev.braid.broker.relay;

import dev.braid.broker.cluster.FrameCounts;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.PeerMessage.Relayed.FromClient;
import dev.braid.broker.cluster.Room;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's connection to one node, for one principal. Only a window of requests is on its way at a
 * time, so a crowd waits here, spread over the relays, and not in front of the node that it is
 * crowding.
 *
 * <p>While the node takes no new connection, the window goes by the one that this node has to it
 * already. A follower always has one to its leader.
 */
final class RelaySender implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RelaySender.class);
  private static final int LATE_MILLIS = 500;
  private static final long REPORT_NANOS = 5 * Clock.SECOND;

  /**
   * So much may wait for a node whose loop is idle. Refusals are what slows a flood of its link.
   */
  private static final int WAITING_WEIGHT = 2 << 20;

  private static final int BUSY_PERCENT = 40;
  private static final long JUDGE_NANOS = 200 * Clock.MILLISECOND;
  private static final long REDIAL_NANOS = 50 * Clock.MILLISECOND;

  /** A dial that has not been welcomed by then has lost a packet, or worse. */
  private static final long DIAL_NANOS = 300 * Clock.MILLISECOND;

  private static final long SILENT_NANOS = 100 * Clock.MILLISECOND;
  private static final long COMPLAINT_NANOS = Clock.SECOND;
  private static final long EXCUSED_NANOS = 500 * Clock.MILLISECOND;

  /** A node that is silent for this long has lost the connection. */
  private static final long LOST_NANOS = 2 * Clock.SECOND;

  private static final long IDLE_NANOS = 60 * Clock.SECOND;

  /** So much is worth a packet, and waits for no tick. A frame holds no more, or one request. */
  private static final int FULL_WEIGHT = 16 << 10;

  private final NodeContext node;
  private final int to;
  private final String principal;
  private final Consumer<PeerMessage.RelayedBack> replies;
  private final ForwardingRoom.Charge charge;
  private final RelayTick tick;
  private final Runnable onTurnEnded = this::onTurnEnded;
  private Connection connection;
  private boolean welcomed;
  private boolean detoured;
  private long dialledAt;
  private long id;

  /** Whether a dial has failed or timed out since the last welcome. */
  private boolean dialFailed;

  private RelayQueue waiting = new RelayQueue();
  private RelayWindow inFlight = new RelayWindow();
  private long silentSince;
  private boolean crowded;
  private long heardAt = Long.MIN_VALUE / 2;
  private long flushedAt;
  private boolean flushDue;
  private boolean awaitsEndOfTurn;

  /** How long the node was last allowed to put off saying what it has read. */
  private long allowedNanos;

  private long lostAt;
  private long redialAt;
  private long complainAt;
  private long judgeAt = Long.MIN_VALUE;
  private long reportAt = Long.MIN_VALUE;

  RelaySender(
      NodeContext node,
      int to,
      String principal,
      ForwardingRoom room,
      RelayTick tick,
      Consumer<PeerMessage.RelayedBack> replies) {
    this.principal = principal;
    this.charge = room.chargeTo(principal);
    this.node = node;
    this.to = to;
    this.tick = tick;
    this.replies = replies;
  }

  /** Whether the node is reading, but too slowly. If it is silent, another way may do better. */
  boolean isBackedUpFor(FromClient request) {
    return silentNanos() < EXCUSED_NANOS && isFullFor(request);
  }

  /** Whether the node has yet to take the connection, or has left requests unread for a while. */
  boolean isSilent() {
    return !welcomed || silentNanos() >= SILENT_NANOS;
  }

  private boolean isFullFor(FromClient request) {
    return !charge.hasRoom()
        || (waiting.weight() >= WAITING_WEIGHT && !inFlight.isNodeBusy())
        || !waiting.admits(request, node.nanos());
  }

  /** It may be lost, as it may on any connection. */
  void send(FromClient request) {
    tick.onRequest(node.nanos());
    complainIfUnanswered();
    if (silentNanos() > LOST_NANOS) {
      hangUp();
    }
    dialOrDetour();
    if ((connection == null && !detoured) || isFullFor(request)) {
      lostAt = node.nanos();
    } else {
      waiting.add(request, node.nanos());
      charge.set(waiting.weight() + inFlight.weight());
      if (!awaitsEndOfTurn) {
        awaitsEndOfTurn = true;
        node.loop().execute(onTurnEnded);
      }
    }
  }

  private void onTurnEnded() {
    awaitsEndOfTurn = false;
    pump();
  }

  /** It goes ahead of any detour, whose requests may be too large to get through. */
  private void complainIfUnanswered() {
    if (silentNanos() > DIAL_NANOS && node.nanos() >= complainAt) {
      complainAt = node.nanos() + COMPLAINT_NANOS;
      node.peers().send(to, new PeerMessage.Unanswered());
    }
  }

  private void dialOrDetour() {
    long dialling = connection == null || welcomed ? 0 : node.nanos() - dialledAt;
    dialFailed |= dialling > DIAL_NANOS;
    if (detoured && dialling > LOST_NANOS) {
      disconnect();
    }
    if (connection == null && node.nanos() >= redialAt) {
      dial();
    }
    setDetoured(dialFailed && node.peers().isOpenTo(to));
  }

  /** What was on its way may be lost, and what waits goes the new way. */
  private void setDetoured(boolean value) {
    if (detoured != value) {
      detoured = value;
      inFlight = new RelayWindow();
      lostAt = node.nanos();
      node.marks().hit(value ? "relay.detoured" : "relay.detour_ended");
      // With nothing in flight, no answer would ever move the queue, and it would stay full.
      if (detoured || connection != null) {
        pump();
      } else {
        hangUp();
      }
    }
  }

  /** A node that was behind when it last spoke is expected to be slow in speaking again. */
  Reply.Reached reach() {
    complainIfUnanswered();
    long excused = crowded ? EXCUSED_NANOS : Math.min(4 * inFlight.standingNanos(), EXCUSED_NANOS);
    long silent = node.nanos() - heardAt < excused ? 0 : Math.max(0, silentNanos() - allowedNanos);
    return new Reply.Reached(
        to,
        (node.nanos() - lostAt) / Clock.MILLISECOND,
        silent / Clock.MILLISECOND,
        (node.nanos() - heardAt) / Clock.MILLISECOND);
  }

  /** Whether it has been closed, and can be forgotten. */
  boolean closeIfIdle() {
    boolean idle = node.nanos() - Math.max(silentSince, lostAt) > IDLE_NANOS;
    boolean isInTheWay = !charge.hasRoom() && silentNanos() > LOST_NANOS;
    if (idle || isInTheWay) {
      hangUp();
    }
    return idle;
  }

  private long silentNanos() {
    return inFlight.isEmpty() ? 0 : node.nanos() - silentSince;
  }

  /** While the relay is busy or the way is crowded, requests wait a moment to share a packet. */
  private void pump() {
    long tickNanos =
        tick.isBusy(node.nanos()) && waiting.weight() < FULL_WEIGHT ? RelayTick.NANOS : 0;
    long gapNanos = Math.max(tickNanos, inFlight.isEmpty() ? 0 : inFlight.gapNanos());
    long early = flushedAt + gapNanos - node.nanos();
    if (early <= 0) {
      while ((detoured || connection != null) && inFlight.hasRoom() && !waiting.isEmpty()) {
        sendFrame();
      }
    } else if (!flushDue && !waiting.isEmpty()) {
      flushDue = true;
      node.loop().schedule(early, this::onFlushDue);
    }
    charge.set(waiting.weight() + inFlight.weight());
  }

  private void onFlushDue() {
    flushDue = false;
    pump();
  }

  private void sendFrame() {
    long now = node.nanos();
    silentSince = inFlight.isEmpty() ? now : silentSince;
    flushedAt = now;
    List<FromClient> requests = new ArrayList<>();
    int waitedMillis = (int) (waiting.waitedNanos(now) / Clock.MILLISECOND);
    reportIfLate(now, waitedMillis);
    long room = FULL_WEIGHT;
    do {
      FromClient request = waiting.remove();
      int weight = RelayReceiver.weigh(request);
      requests.add(request);
      room -= weight;
      inFlight.onSent(now, weight);
    } while (inFlight.hasRoom()
        && !waiting.isEmpty()
        && RelayReceiver.weigh(waiting.next()) <= room);
    boolean busy = tick.isBusy(now);
    allowedNanos = busy ? RelayReceiver.BUSY_QUIET_NANOS : 0;
    PeerMessage.Relayed relayed = new PeerMessage.Relayed(busy, waitedMillis, requests);
    if (detoured) {
      node.peers().send(to, new PeerMessage.Detoured(principal, id(), relayed));
    } else {
      connection.send(node.peers().encode(relayed));
    }
  }

  private void reportIfLate(long now, int waitedMillis) {
    if (waitedMillis >= LATE_MILLIS && now >= reportAt) {
      reportAt = now + REPORT_NANOS;
      LOG.info(
          "requests for node {} wait {} ms in this relay: {} KB wait, {} KB may be on their way,"
              + " and a round trip takes {} ms",
          to,
          waitedMillis,
          waiting.weight() >> 10,
          inFlight.size() >> 10,
          inFlight.lastTripNanos() / Clock.MILLISECOND);
    }
  }

  private long id() {
    id = id == 0 ? node.host().random().nextLong(1, Long.MAX_VALUE) : id;
    return id;
  }

  private void dial() {
    dialledAt = node.nanos();
    node.metadata()
        .node(to)
        .ifPresent(status -> connection = node.peers().connect(status.info().address(), this));
    if (connection != null && !principal.isEmpty()) {
      connection.send(node.peers().encode(new PeerMessage.RelayingFor(principal)));
    }
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    welcomed = false;
  }

  private void hangUp() {
    disconnect();
    crowded = false;
    waiting = new RelayQueue();
    inFlight = new RelayWindow();
    charge.set(0);
    lostAt = node.nanos();
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    try {
      if (from == connection) {
        read(
            welcomed
                ? FrameCounts.fromNode(node.marks(), PeerMessage.CODEC.decode(frame))
                : Reply.CODEC.decode(frame));
      }
    } catch (MalformedException e) {
      onClosed(from);
    }
  }

  /** An answer is passed on even if the detour has ended since. */
  void onDetoured(PeerMessage.Detoured answer) {
    if (answer.outlet() != id) {
      return;
    } else if (detoured) {
      read(answer.message());
    } else if (answer.message() instanceof PeerMessage.RelayedBack back) {
      replies.accept(back);
    }
  }

  /** By what the controller last said of the loops that lead logs. */
  private void judgeNode() {
    if (node.nanos() >= judgeAt) {
      judgeAt = node.nanos() + JUDGE_NANOS;
      Room room = node.facts().loads().room();
      inFlight.setNodeBusy(
          room.matters()
              && node.metadata().logs().stream()
                  .anyMatch(it -> it.leader() == to && room.percentOf(it.id()) >= BUSY_PERCENT));
    }
  }

  private void read(Object message) {
    silentSince = node.nanos();
    crowded = inFlight.isCrowded();
    switch (message) {
      case Reply.Welcome welcome when welcome.node() == to -> {
        welcomed = true;
        dialFailed = false;
        setDetoured(false);
      }
      case PeerMessage.RelayedBack back -> {
        judgeNode();
        inFlight.onTaken(node.nanos(), back.weight(), waiting.waitedNanos(node.nanos()));
        replies.accept(back);
      }
      default -> throw new MalformedException("it does not answer as node " + to);
    }
    heardAt = node.nanos();
    pump();
  }

  @Override
  public void onClosed(Connection closed) {
    if (closed == connection) {
      dialFailed |= !welcomed;
      if (detoured) {
        disconnect();
      } else {
        hangUp();
      }
      redialAt = node.nanos() + REDIAL_NANOS;
    }
  }
}
