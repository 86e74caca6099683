package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowClientsTest implements Connection.Listener {
  private static final byte[] STEP = new byte[16 << 10];
  private static final int STEPS = 64;

  private final NodeThreads node = NodeThreads.start(1, Throwable::printStackTrace);
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  /** Together they need over twice the room that a node has for requests. */
  @Test
  void theFirstOfACrowdOfLargeRequestsAreAnswered() throws IOException, InterruptedException {
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(free.getInetAddress().getHostAddress(), free.getLocalPort());
    }
    node.listen(address, NodeThreads.STRANGERS, () -> this);
    while (sockets.size() < 150) {
      Socket socket = new Socket(address.host(), address.port());
      sockets.add(socket);
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.write(new byte[] {0, 0, 0, 1, 0});
      assertThatItIsAnswered(socket);
      out.writeInt(STEPS * STEP.length);
    }

    List<Socket> first = sockets.subList(0, 10);
    for (int step = 0; step < STEPS; step++) {
      first.forEach(SlowClientsTest::sendStep);
      // The rest go faster, so the first have been still for longest when the room runs out.
      for (int pass = 0; pass < 3 && step < STEPS / 4; pass++) {
        Thread.sleep(10);
        sockets.stream().skip(first.size()).forEach(SlowClientsTest::sendStep);
      }
    }
    for (Socket socket : first) {
      assertThatItIsAnswered(socket);
    }
  }

  private static void assertThatItIsAnswered(Socket socket) throws IOException {
    assertThat(socket.getInputStream().readNBytes(5)).hasSize(5);
  }

  private static void sendStep(Socket socket) {
    try {
      socket.getOutputStream().write(STEP);
    } catch (IOException cutOff) {
      // A latecomer may be.
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    connection.chargeTo("checkout");
    connection.send(new byte[1]);
  }

  @Override
  public void onClosed(Connection connection) {}
}
