package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One principal's flood over many sockets must not be served ahead of another's one request. */
@Timeout(60)
class FullQueuesTest implements Connection.Listener {
  private static final byte HOSTILE = 3;
  private static final byte[] HONEST = {2};
  private static final byte[] CHEAP = new byte[2];
  private static final byte[] DEAR = new byte[16 << 10];
  private static final int DEAR_FRAMES_EACH = 8;

  private final NodeThreads node = NodeThreads.start(1, Throwable::printStackTrace);
  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore greeted = new Semaphore(0);
  private final AtomicInteger dearServed = new AtomicInteger();
  private final CompletableFuture<Integer> cheapServed = new CompletableFuture<>();

  @AfterEach
  void stop() throws IOException {
    cheapServed.complete(0);
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  /** The first is the control. */
  @ParameterizedTest(name = "over {0} sockets")
  @ValueSource(ints = {2, 800})
  void aRequestWaitsForLittleOfAnotherPrincipalsFlood(int flooding) throws Exception {
    assertThat(servedFirst(flooding, 1)).as("dear requests served first").isLessThan(200);
  }

  @Test
  void aRequestWaitsForLittleOfManyPrincipalsFloods() throws Exception {
    assertThat(servedFirst(800, 64)).as("dear requests served first").isLessThan(200);
  }

  private int servedFirst(int flooding, int principals) throws Exception {
    Address address = listen();
    Socket honest = dial(address, HONEST);
    List<Socket> hostile = new ArrayList<>();
    while (hostile.size() < flooding) {
      hostile.add(dial(address, new byte[] {(byte) (HOSTILE + hostile.size() % principals)}));
    }
    greeted.acquire(1 + flooding);
    // A busy loop pauses no socket, so that they all have requests ready at once.
    Semaphore flooded = new Semaphore(0);
    node.host().loop().execute(flooded::acquireUninterruptibly);
    for (Socket socket : hostile) {
      Thread flood = new Thread(() -> send(socket, DEAR, DEAR_FRAMES_EACH));
      flood.setDaemon(true);
      flood.start();
    }
    Thread.sleep(500);
    flooded.release();
    Thread.sleep(500);

    int before = dearServed.get();
    send(honest, CHEAP, 1);

    return cheapServed.get() - before;
  }

  private Address listen() throws IOException {
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(free.getInetAddress().getHostAddress(), free.getLocalPort());
    }
    node.listen(address, NodeThreads.STRANGERS, () -> this);
    return address;
  }

  private Socket dial(Address address, byte[] principal) throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    sockets.add(socket);
    send(socket, principal, 1);
    return socket;
  }

  private static void send(Socket socket, byte[] frame, int times) {
    try {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      for (int i = 0; i < times; i++) {
        out.writeInt(frame.length);
        out.write(frame);
      }
    } catch (IOException over) {
      // The test has closed it.
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (frame.length == 1) {
      connection.chargeTo("principal " + frame[0]);
      greeted.release();
    } else if (frame.length == CHEAP.length) {
      cheapServed.complete(dearServed.get());
    } else if (!cheapServed.isDone()) {
      LockSupport.parkNanos(Clock.MILLISECOND);
      dearServed.incrementAndGet();
    }
  }

  @Override
  public void onClosed(Connection connection) {}
}
