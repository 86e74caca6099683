package dev.braid.bench.driver.braid;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Network;
import dev.braid.protocol.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Cuts a node off from its peers, from some of them, or from its clients. A cut is silent, as a
 * real one is. A stream that has lost a frame cannot go on, so it breaks at its first use after the
 * healing.
 */
final class FaultyNetwork {
  private static final int HELLO = Request.Hello.class.getAnnotation(Tag.class).value();

  /**
   * Stands for any peer that the node dials. A cut between two nodes is made where each accepts.
   */
  private static final int SOME_PEER = -1;

  private final Impairments impairments;
  private final boolean cutsClients;

  /** Clients' connections are wrapped only if need be, since that adds to each message's cost. */
  FaultyNetwork(Impairments impairments, boolean cutsClients) {
    this.cutsClients = cutsClients;
    this.impairments = impairments;
  }

  /** Whatever a node dials is a peer. */
  Network dialling(Network real) {
    return (address, listener) -> {
      Link link = new Link(listener, null, SOME_PEER);
      link.real = real.connect(address, link);
      return link;
    };
  }

  /** An accepted connection is a peer's if its hello names a node, as a relay's does too. */
  Connection.Listener accepting(Connection.Listener node) {
    Map<Connection, Link> links = new HashMap<>();
    return new Connection.Listener() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        if (asHello(frame) instanceof Request.Hello hello
            && (cutsClients || hello.node() != Ids.NO_NODE)) {
          links.computeIfAbsent(connection, real -> new Link(node, real, hello.node()));
        }
        listenerOf(connection).onFrame(connection, frame);
      }

      @Override
      public void onOversized(Connection connection, long bytes) {
        listenerOf(connection).onOversized(connection, bytes);
      }

      @Override
      public void onClosed(Connection connection) {
        listenerOf(connection).onClosed(connection);
        links.remove(connection);
      }

      private Connection.Listener listenerOf(Connection connection) {
        Link link = links.get(connection);
        return link == null ? node : link;
      }
    };
  }

  /** Null for any other frame. */
  private static Request asHello(byte[] frame) {
    try {
      return frame.length > 0 && frame[0] == HELLO ? Request.CODEC.decode(frame) : null;
    } catch (MalformedException theNodesToRefuse) {
      return null;
    }
  }

  private final class Link implements Connection, Connection.Listener {
    private final Connection.Listener listener;
    private final int otherEnd;
    private Connection real;
    private boolean lostOutgoing;
    private boolean lostIncoming;

    Link(Connection.Listener listener, Connection real, int otherEnd) {
      this.otherEnd = otherEnd;
      this.listener = listener;
      this.real = real;
    }

    @Override
    public void send(byte[] frame) {
      sendInPlace(ByteWriter.holding(frame));
    }

    @Override
    public void sendInPlace(ByteWriter frame) {
      if (impairments.isMuteTo(otherEnd)) {
        lostOutgoing = true;
      } else if (lostOutgoing) {
        real.close();
      } else {
        real.sendInPlace(frame);
      }
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (impairments.isDeafTo(otherEnd)) {
        lostIncoming = true;
      } else if (lostIncoming) {
        real.close();
      } else {
        listener.onFrame(this, frame);
      }
    }

    @Override
    public void chargeTo(String principal) {
      real.chargeTo(principal);
    }

    @Override
    public void runInTurn(Runnable work) {
      real.runInTurn(work);
    }

    @Override
    public void expedite() {
      real.expedite();
    }

    @Override
    public Optional<String> certifiedName() {
      return real.certifiedName();
    }

    @Override
    public boolean isWritable() {
      return real.isWritable();
    }

    @Override
    public long queuedBytes() {
      return real.queuedBytes();
    }

    @Override
    public void close() {
      real.close();
    }

    @Override
    public void onOversized(Connection connection, long bytes) {
      listener.onOversized(this, bytes);
    }

    @Override
    public void onClosed(Connection connection) {
      listener.onClosed(this);
    }
  }
}
