package dev.braid.client.core;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;

/** One connection to a node, in terms of requests and replies. */
final class Link implements Connection.Listener {
  interface Listener {
    void onReply(Link link, Reply reply);

    /** Not called after {@link #close}. */
    void onLost(Link link);
  }

  private final int node;
  private final Clock clock;
  private final Listener listener;
  private final Connection connection;
  private final Linger linger;
  private long heardAt;
  private boolean welcomed;
  private boolean closed;

  Link(Host host, Contact contact, int node, Address address, Listener listener) {
    this.node = node;
    this.clock = host.loop();
    this.listener = listener;
    this.heardAt = clock.nanos();
    this.connection = host.network().connect(address, this);
    this.linger = new Linger(host.loop(), connection);
    send(new Request.Hello(Limits.PROTOCOL_VERSION, Ids.NO_NODE, 0, contact.token()));
    if (node != Ids.NO_NODE && !contact.secret().isEmpty()) {
      send(new Request.Prove(contact.secret()));
    }
  }

  int node() {
    return node;
  }

  long heardAt() {
    return heardAt;
  }

  boolean wasWelcomed() {
    return welcomed;
  }

  void send(Request request) {
    linger.flush();
    connection.send(Request.CODEC.encode(request));
  }

  /** In order with the rest, but perhaps a moment later. */
  void sendSoon(Request request) {
    linger.send(Request.CODEC.encode(request));
  }

  void close() {
    closed = true;
    connection.close();
  }

  /** Closes, and tells the listener as if the network had. */
  void abandon() {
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
    heardAt = clock.nanos();
    Reply reply;
    try {
      reply = Reply.CODEC.decode(frame);
    } catch (MalformedException e) {
      abandon();
      return;
    }
    welcomed |= reply instanceof Reply.Welcome;
    listener.onReply(this, reply);
  }

  @Override
  public void onClosed(Connection from) {
    abandon();
  }
}
