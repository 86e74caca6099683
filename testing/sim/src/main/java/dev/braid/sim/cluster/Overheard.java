package dev.braid.sim.cluster;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Network;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.function.Consumer;

/**
 * A client's network, with a checker listening to each request it sends and each reply it reads.
 */
record Overheard(Network network, Consumer<Request> onSent, Consumer<Reply> onRead)
    implements Network {

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    return new Line(address, listener);
  }

  private final class Line implements Connection, Connection.Listener {
    private final Listener listener;
    private final Connection real;

    Line(Address address, Listener listener) {
      this.listener = listener;
      this.real = network.connect(address, this);
    }

    @Override
    public void send(byte[] frame) {
      onSent.accept(Request.CODEC.decode(frame));
      real.send(frame);
    }

    @Override
    public boolean isWritable() {
      return real.isWritable();
    }

    @Override
    public void expedite() {
      real.expedite();
    }

    @Override
    public void close() {
      real.close();
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      onRead.accept(Reply.CODEC.decode(frame));
      listener.onFrame(this, frame);
    }

    @Override
    public void onReceiving(Connection connection) {
      listener.onReceiving(this);
    }

    @Override
    public void onClosed(Connection connection) {
      listener.onClosed(this);
    }
  }
}
