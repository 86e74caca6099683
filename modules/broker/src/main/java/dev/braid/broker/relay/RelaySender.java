package dev.braid.broker.relay;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Peers;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A relay's connection to one node. Principals' streams take turns on it, a batch at a time. Only a
 * window of each is in flight, so a backlog waits here, spread over the relays, and not in front of
 * the node that is overloaded.
 */
final class RelaySender implements Connection.Listener {
  /** The least time between two packets, unless a batch is full. An idle link sends at once. */
  private static final long FLUSH_NANOS = 5 * Clock.MILLISECOND;

  /** A node that is behind may be silent for this long, and still count as responsive. */
  private static final long UNRESPONSIVE_NANOS = 500 * Clock.MILLISECOND;

  private final Loop loop;
  private final int to;
  private final RelayBudget budget;
  private final Function<Connection.Listener, Connection> dialer;
  private final Consumer<PeerMessage.RelayedBack> replies;
  private final Runnable onFlushDue = this::onFlushDue;
  private final Map<String, RelayStream> streams = new HashMap<>();

  /** The streams that can send, in the order of their turns. */
  private final ArrayDeque<RelayStream> ready = new ArrayDeque<>();

  private Connection connection;
  private boolean welcomed;
  private boolean flushDue;
  private long flushedAt;
  private long heardAt;
  private long lostAt;
  private long redialAt;

  /** The dialer returns null if the node has no address. */
  RelaySender(
      Loop loop,
      int to,
      RelayBudget budget,
      Function<Connection.Listener, Connection> dialer,
      Consumer<PeerMessage.RelayedBack> replies) {
    this.loop = loop;
    this.to = to;
    this.budget = budget;
    this.dialer = dialer;
    this.replies = replies;
  }

  /** False if there is no connection, or no room. A request that it accepts may still be lost. */
  boolean offer(String principal, PeerMessage.Relayed.Item item) {
    long now = loop.nanos();
    RelayStream stream = streams.get(principal);
    if (stream != null && silentNanos(stream) > Peers.SILENCE_NANOS) {
      disconnect();
      stream = null;
    }
    if (!connect()
        || (stream != null && stream.isFull(now))
        || !budget.tryCharge(principal, RelayStream.weigh(item))) {
      return false;
    }
    stream = stream != null ? stream : streams.computeIfAbsent(principal, RelayStream::new);
    stream.add(item, now);
    schedule(stream);
    return true;
  }

  /** Whether the node is reading this principal's requests, however slowly. */
  boolean isResponsive(String principal) {
    RelayStream stream = streams.get(principal);
    return connection != null && (stream == null || silentNanos(stream) < UNRESPONSIVE_NANOS);
  }

  void onDropped(String principal) {
    RelayStream stream = streams.get(principal);
    if (stream == null) {
      lostAt = loop.nanos();
    } else {
      stream.droppedAt = loop.nanos();
    }
  }

  /** A node that was behind when it last reported is expected to be slow in reporting again. */
  Reply.Reached reach(String principal) {
    RelayStream stream = streams.get(principal);
    long lastLoss = stream == null ? lostAt : Math.max(lostAt, stream.droppedAt);
    long silent =
        stream == null || (stream.backlogged && isResponsive(principal)) ? 0 : silentNanos(stream);
    return new Reply.Reached(
        to, (loop.nanos() - lastLoss) / Clock.MILLISECOND, silent / Clock.MILLISECOND);
  }

  /** So that a request that needs this connection waits for no handshake. */
  void keepAlive() {
    if (connect() && loop.nanos() - flushedAt >= Peers.KEEPALIVE_NANOS) {
      flushedAt = loop.nanos();
      connection.send(PeerMessage.CODEC.encode(new PeerMessage.Relayed("", List.of())));
    }
  }

  /** Frees what dead connections and idle streams hold. True if it can be forgotten itself. */
  boolean closeIfIdle() {
    long now = loop.nanos();
    boolean idle = !flushDue && now - Math.max(flushedAt, lostAt) > Peers.IDLE_NANOS;
    if (idle || streams.values().stream().anyMatch(it -> silentNanos(it) > Peers.SILENCE_NANOS)) {
      disconnect();
    }
    streams.values().removeIf(it -> it.heldWeight() == 0 && now - it.usedAt > Peers.IDLE_NANOS);
    return idle;
  }

  private long silentNanos(RelayStream stream) {
    return stream.window.isEmpty() ? 0 : loop.nanos() - Math.max(heardAt, stream.inFlightSince);
  }

  private void schedule(RelayStream stream) {
    if (!stream.canSend()) {
      return;
    } else if (!stream.scheduled) {
      stream.scheduled = true;
      ready.add(stream);
    }
    long untilFlush = flushedAt + FLUSH_NANOS - loop.nanos();
    if (stream.hasFullBatch() || (untilFlush <= 0 && !flushDue)) {
      flush();
    } else if (!flushDue) {
      flushDue = true;
      loop.schedule(untilFlush, onFlushDue);
    }
  }

  private void onFlushDue() {
    flushDue = false;
    flush();
  }

  /** The windows and the budget bound what this queues on the connection. */
  private void flush() {
    long now = loop.nanos();
    while (!ready.isEmpty()) {
      flushedAt = now;
      RelayStream stream = ready.remove();
      connection.send(PeerMessage.CODEC.encode(stream.takeBatch(now)));
      stream.scheduled = stream.canSend() && ready.add(stream);
    }
  }

  private boolean connect() {
    if (connection == null && loop.nanos() >= redialAt) {
      connection = dialer.apply(this);
    }
    return connection != null;
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    welcomed = false;
    streams.values().forEach(stream -> budget.release(stream.principal, stream.heldWeight()));
    streams.clear();
    ready.clear();
    lostAt = loop.nanos();
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    if (from != connection) {
      return;
    }
    heardAt = loop.nanos();
    try {
      switch (welcomed ? PeerMessage.CODEC.decode(frame) : Reply.CODEC.decode(frame)) {
        case Reply.Welcome welcome when welcome.node() == to -> welcomed = true;
        case PeerMessage.RelayedBack back -> replies.accept(back);
        case PeerMessage.Taken taken -> onTaken(streams.get(taken.principal()), taken.weight());
        default -> throw new MalformedException("it does not answer as node " + to);
      }
    } catch (MalformedException e) {
      onClosed(from);
    }
  }

  private void onTaken(RelayStream stream, int weight) {
    if (stream == null || weight < 0 || weight > stream.window.inFlight()) {
      throw new MalformedException("it has taken requests that were not sent");
    }
    stream.backlogged = stream.window.isHalfFull();
    stream.window.onTaken(loop.nanos(), weight);
    budget.release(stream.principal, weight);
    schedule(stream);
  }

  @Override
  public void onClosed(Connection closed) {
    if (closed == connection) {
      disconnect();
      redialAt = loop.nanos() + Peers.REDIAL_NANOS;
    }
  }
}
