package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The many clients of one loop dial a node at once, without TLS. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrowdTest implements Connection.Listener {
  private static final int CROWD = 10 * HandshakeLimiter.HANDSHAKES;

  private final ClientThreads threads = ClientThreads.start("test", 1);
  private final Host host = threads.next();
  private final List<SocketChannel> accepted = new ArrayList<>();
  private final Semaphore paused = new Semaphore(0);
  private final Semaphore resumed = new Semaphore(0);
  private final Semaphore closed = new Semaphore(0);
  private ServerSocketChannel node;
  private Address address;

  @BeforeEach
  void listen() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    node = ServerSocketChannel.open().bind(new InetSocketAddress(loopback, 0), CROWD);
    node.configureBlocking(false);
    address = new Address(loopback.getHostAddress(), node.socket().getLocalPort());
  }

  @AfterEach
  void stop() throws IOException {
    resumed.release(Integer.MAX_VALUE / 2);
    threads.close();
    node.close();
    for (SocketChannel socket : accepted) {
      socket.close();
    }
  }

  /** A node has few places for silent sockets, and turns away whoever comes next. */
  @Test
  void howeverLateTheLoopIsFewOfItsSocketsAreSilent() throws Exception {
    host.loop()
        .execute(
            () -> {
              dial();
              pauseAgainAndAgain();
            });
    long mostSilent = 0;
    for (long silent = 0; accepted.size() < CROWD || silent > 0; resumed.release()) {
      paused.acquire();
      silent = acceptAndCountSilent();
      mostSilent = Math.max(mostSilent, silent);
    }

    assertThat(mostSilent).isBetween(1L, 3L * HandshakeLimiter.HANDSHAKES);
  }

  @Test
  void thoseThatAreClosedBeforeTheirTurnAreNeverDialled() throws Exception {
    host.loop().execute(() -> dial().forEach(Connection::close));
    closed.acquire(CROWD);

    assertThat(acceptAndCountSilent()).as("the others send what they had").isZero();
    assertThat(accepted).hasSize(HandshakeLimiter.HANDSHAKES);
  }

  private List<Connection> dial() {
    List<Connection> crowd = new ArrayList<>();
    while (crowd.size() < CROWD) {
      crowd.add(host.network().connect(address, this));
      crowd.get(crowd.size() - 1).send(new byte[1]);
    }
    return crowd;
  }

  /** Once in each pass through the loop's tasks. */
  private void pauseAgainAndAgain() {
    paused.release();
    resumed.acquireUninterruptibly();
    host.loop().schedule(1, this::pauseAgainAndAgain);
  }

  private long acceptAndCountSilent() throws IOException {
    for (SocketChannel socket; (socket = node.accept()) != null; ) {
      accepted.add(socket);
    }
    long silent = 0;
    for (SocketChannel socket : accepted) {
      silent += socket.socket().getInputStream().available() == 0 ? 1 : 0;
    }
    return silent;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {}

  @Override
  public void onClosed(Connection connection) {
    closed.release();
  }
}
