package dev.braid.broker.health;

import dev.braid.broker.cluster.Condition;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Pings to one peer, one at a time, on a connection of their own. There they queue behind no data,
 * and no later packet prompts TCP to resend a lost one. So a loss delays them just as it does a
 * quiet client.
 *
 * <p>Now and then, just after a small echo, it asks for a large one. If that never comes, the peer
 * is alive and the way drops large packets. A node that has cause for doubt asks for the largest,
 * and pads its ping too.
 */
final class PeerProbe implements Connection.Listener {
  private static final int USUAL_ECHOES = 15;

  private static final long MEMORY_NANOS = 5 * Clock.SECOND;
  private static final long LONE_MEMORY_NANOS = 1_500 * Clock.MILLISECOND;
  private static final long JUST_NANOS = 500 * Clock.MILLISECOND;

  /** Silence for this long means a broken link, not a slow one. That is left to elections. */
  private static final long REDIAL_NANOS = Clock.SECOND;

  private static final long LARGE_EVERY_NANOS = 500 * Clock.MILLISECOND;

  /** The most that may pass from the asking of a small echo to that of the large one. */
  private static final long JUST_BEFORE_NANOS = 300 * Clock.MILLISECOND;

  /** With fewer in its wait for an echo, this node itself was stopped. */
  private static final int LEAST_TICKS = 5;

  private final NodeContext node;
  private final int peer;

  /** When each recent late echo came. Pings go one at a time, so there can be only a few. */
  private final ArrayDeque<Long> lateAt = new ArrayDeque<>();

  private final long[] tripNanos = new long[USUAL_ECHOES];
  private long echoes;
  private long usualNanos;
  private Condition condition = new Condition(false, 0, 0, 0, 0, 0);
  private Connection connection;
  private boolean welcomed;
  private boolean waiting;
  private long askedAt;
  private long patienceNanos;
  private long promptUntil = Long.MIN_VALUE;

  /** When the last echo that came was asked for. */
  private long echoedAskedAt = Long.MIN_VALUE;

  private long largeDueAt;
  private boolean askedForLarge;
  private int paddingBytes;
  private int ticksWaited;

  /** It stays so until a large echo comes, since a TLS handshake may not get through either. */
  private boolean dropsLarge;

  PeerProbe(NodeContext node, int peer) {
    this.node = node;
    this.peer = peer;
  }

  /**
   * A large echo has {@code largeBytes} of padding, or as much as one that was lost. An echo is
   * late beyond {@code patienceNanos}, and twice what the peer itself usually waits for one.
   */
  void ping(int largeBytes, long patienceNanos) {
    this.patienceNanos = patienceNanos;
    if (waiting && node.nanos() - askedAt < REDIAL_NANOS) {
      ticksWaited++;
      return;
    } else if (waiting) {
      dropsLarge |= askedForLarge && connection != null && ticksWaited >= LEAST_TICKS;
      hangUp();
    }
    waiting = true;
    ticksWaited = 0;
    paddingBytes = dropsLarge ? paddingBytes : largeBytes;
    askedAt = node.nanos();
    askedForLarge =
        connection != null
            && (dropsLarge
                || (askedAt >= largeDueAt && echoedAskedAt >= askedAt - JUST_BEFORE_NANOS));
    if (connection == null) {
      dial();
    } else {
      int echoBytes = askedForLarge ? paddingBytes : 0;
      byte[] padding = new byte[echoBytes == PeerMessage.Ping.MOST_BYTES ? echoBytes : 0];
      connection.send(node.peers().encode(new PeerMessage.Ping(echoBytes, padding)));
    }
  }

  private void dial() {
    var address = node.metadata().node(peer).orElseThrow().info().address();
    welcomed = false;
    connection = node.peers().connect(address, this);
  }

  void hangUp() {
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
      hangUp();
    }
  }

  private void onEcho(PeerMessage.Echo echo) {
    long now = node.nanos();
    condition = echo.condition();
    long stalledNanos = condition.stalledNanos() + node.stalls().recentNanos();
    long lateNanos = Math.max(patienceNanos, 2 * condition.echoNanos());
    if (now - askedAt < 2 * lateNanos / 3) {
      promptUntil = now + JUST_NANOS;
    } else if (now - askedAt - stalledNanos >= lateNanos && !condition.swamped()) {
      lateAt.add(now);
    }
    noteTrip(Math.max(0, now - askedAt - stalledNanos));
    if (askedForLarge) {
      dropsLarge = false;
      largeDueAt = now + LARGE_EVERY_NANOS;
    }
    echoedAskedAt = askedAt;
    waiting = false;
  }

  private void noteTrip(long nanos) {
    tripNanos[(int) (echoes++ % USUAL_ECHOES)] = nanos;
    long[] sorted = Arrays.copyOf(tripNanos, (int) Math.min(echoes, USUAL_ECHOES));
    Arrays.sort(sorted);
    usualNanos = Math.max(nanos, sorted[sorted.length / 2]);
  }

  boolean hasEchoedLately() {
    return connection != null && echoedAskedAt > node.nanos() - 2 * REDIAL_NANOS;
  }

  /**
   * The median of its latest echoes, less stalls; or the last, since all may have slowed at once.
   */
  long usualNanos() {
    return usualNanos;
  }

  /** As of its last echo. */
  Condition condition() {
    return condition;
  }

  @Override
  public void onClosed(Connection closed) {
    connection = closed == connection ? null : connection;
  }

  boolean dropsLargePackets() {
    return dropsLarge;
  }

  boolean hadALargeEchoLately() {
    return node.nanos() < largeDueAt + LARGE_EVERY_NANOS;
  }

  /** Then it must go on pinging, though the node is idle. */
  boolean doubtsLargePackets() {
    return dropsLarge || (waiting && askedForLarge);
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
