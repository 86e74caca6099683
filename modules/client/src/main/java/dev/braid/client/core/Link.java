package dev.braid.client.core;

import dev.braid.api.Address;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.function.Supplier;

/** One connection to a node, in terms of requests and replies. */
public final class Link implements Connection.Listener {
  public interface Listener {
    void onReply(Link link, Reply reply);

    /** Not called after {@link #close}. */
    void onLost(Link link);
  }

  /**
   * A link that is silent for this long is closed. A node waits as long after a partition before it
   * leads again.
   */
  private static final long DEAD_NANOS = 3 * Clock.SECOND;

  /** The least time between probes, so that they add little load to a slow node. */
  private static final long PROBE_NANOS = 500 * Clock.MILLISECOND;

  private static final long TOKEN_CHECK_NANOS = 10 * Clock.SECOND;

  private final int node;
  private final Loop loop;
  private final Listener listener;
  private final Connection connection;
  private int via = Ids.NO_NODE;
  private long heardAt;
  private long heldNanos;
  private long probesAnswered;
  private long probedAt = Long.MIN_VALUE;
  private long readUpTo = Long.MIN_VALUE;
  private boolean probing;
  private boolean welcomed;
  private boolean closed;
  private boolean refused;

  /** Only a node of that cluster will serve it; or any node, if {@code clusterId} is 0. */
  Link(
      Host host,
      Bootstrap bootstrap,
      long clusterId,
      int node,
      Address address,
      Listener listener) {
    this.node = node;
    this.loop = host.loop();
    this.listener = listener;
    this.heardAt = loop.nanos();
    this.connection = host.network().connect(address, this);
    String token = bootstrap.token().get();
    send(new Request.Hello(Limits.PROTOCOL_VERSION, Ids.NO_NODE, clusterId, token));
    if (node != Ids.NO_NODE) {
      bootstrap.proof().ifPresent(this::send);
    }
    if (!token.isEmpty()) {
      followToken(bootstrap.token(), token);
    }
  }

  /** Hands the node each new token, so that the connection outlives the old one. */
  private void followToken(Supplier<String> source, String sent) {
    loop.schedule(
        TOKEN_CHECK_NANOS,
        () -> {
          String latest = source.get();
          if (!closed) {
            if (!latest.equals(sent)) {
              send(new Request.Reauthenticate(latest));
            }
            followToken(source, latest);
          }
        });
  }

  /** This link was dialled at another node's address. Asks that node to forward it to its own. */
  void tunnelThrough(int other) {
    via = other;
    send(new Request.Tunnel(node));
  }

  boolean isTunnel() {
    return via != Ids.NO_NODE;
  }

  /** The node that checks this client's rights. */
  int firstHop() {
    return isTunnel() ? via : node;
  }

  public int node() {
    return node;
  }

  public long heardAt() {
    return heardAt;
  }

  /** How long a relay held the reply that is being handled, which is no part of its RTT. */
  public long heldNanos() {
    return heldNanos;
  }

  public boolean wasWelcomed() {
    return welcomed;
  }

  /** Whether nothing suggests that another way to its node would be better. */
  public boolean isHealthy() {
    return welcomed && !probing && !refused && !closed;
  }

  void onRefused() {
    refused = true;
  }

  /** For how long it has been waiting for a welcome or a probe's answer, and has heard nothing. */
  public long silentNanos() {
    boolean waiting = probing || !welcomed;
    return waiting ? Math.max(0, loop.nanos() - Math.max(heardAt, welcomed ? probedAt : 0)) : 0;
  }

  /** Whether the node is known to have read all that was sent before a time. */
  public boolean hasDelivered(long sentBefore) {
    return readUpTo >= sentBefore;
  }

  public void send(Request request) {
    connection.send(Request.CODEC.encode(request));
  }

  /**
   * Closes the link unless the node answers. After a partition, TCP's retransmission backoff would
   * stall the next sends for as long again.
   */
  public void probe() {
    if (!probing) {
      probing = true;
      probedAt = Math.max(loop.nanos(), probedAt + PROBE_NANOS);
      loop.schedule(probedAt - loop.nanos(), () -> send(new Request.Reach(node)));
      awaitProbe(probesAnswered, DEAD_NANOS);
    }
  }

  public void probeIfSilentFor(long nanos) {
    if (loop.nanos() - heardAt >= nanos) {
      probe();
    }
  }

  /**
   * Other answers prove only that the way back is open, but the probe may be queued behind them.
   */
  private void awaitProbe(long answered, long nanos) {
    loop.schedule(
        nanos,
        () -> {
          long silence = loop.nanos() - heardAt;
          if (probesAnswered == answered && silence >= DEAD_NANOS) {
            abandon();
          } else if (probesAnswered == answered) {
            awaitProbe(answered, DEAD_NANOS - silence);
          }
        });
  }

  void close() {
    closed = true;
    connection.close();
  }

  /** Closes, and tells the listener as if the network had. */
  public void abandon() {
    if (!closed) {
      close();
      listener.onLost(this);
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    if (closed) {
      return;
    }
    heardAt = loop.nanos();
    Reply reply;
    try {
      reply = Reply.CODEC.decode(frame);
    } catch (MalformedException e) {
      abandon();
      return;
    }
    if (isTunnel() && reply instanceof Reply.Welcome welcome && welcome.node() == via) {
      return;
    }
    welcomed |= reply instanceof Reply.Welcome;
    if (reply instanceof Reply.Reached reached && reached.node() == node) {
      probing = false;
      readUpTo = probedAt;
      probesAnswered++;
    } else if (reply instanceof Reply.Held held) {
      heldNanos = held.millis() * Clock.MILLISECOND;
    } else {
      listener.onReply(this, reply);
      heldNanos = 0;
    }
  }

  @Override
  public void onClosed(Connection from) {
    abandon();
  }
}
