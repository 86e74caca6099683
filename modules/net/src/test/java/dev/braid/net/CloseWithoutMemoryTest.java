package dev.braid.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.MemoryAccount;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A session is charged for its unanswered calls until it closes. So its close must be reported even
 * if its principal has no room, or that principal would never have room again.
 */
class CloseWithoutMemoryTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final NodeThreads node = NodeThreads.start(1, events::add);
  private final MemoryAccount memory = node.host().memory().account("alice");

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aCloseIsReportedToAPrincipalWithRoom() throws Exception {
    assertCloseIsReportedAfterCharging(memory.limitBytes() / 4);
  }

  @Test
  void aCloseIsReportedToAPrincipalWithNone() throws Exception {
    assertCloseIsReportedAfterCharging(memory.limitBytes());
  }

  private void assertCloseIsReportedAfterCharging(long bytes) throws Exception {
    Address address = new Address("127.0.0.1", freePort());
    node.listen(address, () -> new Charging(bytes));
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[Integer.BYTES]);
      assertThat(events.poll(20, SECONDS)).isEqualTo("charged");
    }
    assertThat(events.poll(20, SECONDS)).isEqualTo("released");
  }

  private final class Charging implements Connection.Listener {
    private final long bytes;

    Charging(long bytes) {
      this.bytes = bytes;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      connection.chargeTo(memory);
      memory.charge(bytes);
      events.add("charged");
    }

    @Override
    public void onClosed(Connection connection) {
      memory.release(bytes);
      events.add("released");
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
