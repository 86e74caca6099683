package dev.braid.broker.health;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Pings to one peer, one at a time, on a connection of their own. There they queue behind no data,
 * and no later packet prompts TCP to resend a lost one. So a loss delays them just as it does a
 * quiet client.
 */
@SuppressWarnings("ReferenceEquality") // A connection is identified by its object.
final class PeerProbe implements Connection.Listener {
  private static final long PROMPT_NANOS = 50 * Clock.MILLISECOND;
  private static final long LATE_NANOS = 75 * Clock.MILLISECOND;
  private static final long MEMORY_NANOS = 5 * Clock.SECOND;
  private static final long LONE_MEMORY_NANOS = 1_500 * Clock.MILLISECOND;
  private static final long JUST_NANOS = 500 * Clock.MILLISECOND;

  /** Silence for this long means a broken link, not a slow one. That is left to elections. */
  private static final long REDIAL_NANOS = Clock.SECOND;

  private final NodeContext node;
  private final int peer;

  /** When each recent late echo came. Pings go one at a time, so there can be only a few. */
  private final ArrayDeque<Long> lateAt = new ArrayDeque<>();

  private @Nullable Connection connection;
  private boolean welcomed;
  private boolean waiting;
  private long askedAt;
  private long promptUntil = Long.MIN_VALUE;

  PeerProbe(NodeContext node, int peer) {
    this.node = node;
    this.peer = peer;
  }

  void ping() {
    if (waiting && node.nanos() - askedAt < REDIAL_NANOS) {
      return;
    } else if (waiting) {
      disconnect();
    }
    waiting = true;
    askedAt = node.nanos();
    if (connection == null) {
      dial();
    } else {
      connection.send(PeerMessage.CODEC.encode(new PeerMessage.Ping()));
    }
  }

  private void dial() {
    var address = node.metadata().node(peer).orElseThrow().info().address();
    welcomed = false;
    connection = node.peers().connect(address, this);
  }

  void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    try {
      if (from == connection && !welcomed) {
        welcomed = Reply.CODEC.decode(frame) instanceof Reply.Welcome;
        waiting = !welcomed;
      } else if (from == connection
          && PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Echo echo) {
        onEcho(echo);
      }
    } catch (MalformedException e) {
      disconnect();
    }
  }

  private void onEcho(PeerMessage.Echo echo) {
    long now = node.nanos();
    if (now - askedAt < PROMPT_NANOS) {
      promptUntil = now + JUST_NANOS;
    } else if (now - askedAt >= LATE_NANOS && !echo.stalled() && !node.stalls().hasStalled()) {
      lateAt.add(now);
    }
    waiting = false;
  }

  @Override
  public void onClosed(Connection closed) {
    connection = closed == connection ? null : connection;
  }

  int lateEchoes() {
    long memory = lateAt.size() > 1 ? MEMORY_NANOS : LONE_MEMORY_NANOS;
    while (!lateAt.isEmpty() && node.nanos() - lateAt.peek() > memory) {
      lateAt.remove();
    }
    return lateAt.size();
  }

  boolean wasJustLate() {
    return !lateAt.isEmpty() && node.nanos() - lateAt.peekLast() < JUST_NANOS;
  }

  boolean wasJustPrompt() {
    return node.nanos() < promptUntil;
  }
}
