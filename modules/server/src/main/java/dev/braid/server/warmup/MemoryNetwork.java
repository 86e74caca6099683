package dev.braid.server.warmup;

import static java.util.Objects.requireNonNull;

import dev.braid.api.Address;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.Network;
import java.util.HashMap;
import java.util.Map;

/** Connects state machines that share one loop. Every frame arrives, in order. */
final class MemoryNetwork implements Network {
  private static final long DELAY_NANOS = Clock.MILLISECOND / 10;

  private final Loop loop;
  private final Map<Address, Connection.Listener> servers = new HashMap<>();

  MemoryNetwork(Loop loop) {
    this.loop = loop;
  }

  void listen(Address address, Connection.Listener server) {
    servers.put(address, server);
  }

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    End near = new End(listener);
    near.other = new End(requireNonNull(servers.get(address)));
    near.other.other = near;
    return near;
  }

  private final class End implements Connection {
    final Listener listener;
    End other;
    boolean closed;

    @SuppressWarnings("NullAway.Init") // The two ends are joined as soon as both exist.
    End(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(byte[] frame) {
      if (!closed) {
        loop.schedule(DELAY_NANOS, () -> other.receive(frame));
      }
    }

    private void receive(byte[] frame) {
      if (!closed) {
        listener.onFrame(this, frame);
      }
    }

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        loop.execute(() -> listener.onClosed(this));
        loop.schedule(DELAY_NANOS, other::close);
      }
    }
  }
}
