package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An error that says "not written" is always true.
 *
 * <p>Trigger: with TLS, a producer dials a node again, and a bit is flipped in the first thing that
 * the node sends after the handshake. That goes on until a send's deadline.
 *
 * <p>The node has read the send, so it must not fail as "not written".
 */
@Tag("slow")
class DamagedWelcomeIT {
  enum Fault {
    NONE,
    CUT,
    FLIPPED_BIT
  }

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile Fault fault = Fault.NONE;

  /** The controls are no fault, and a connection that ends at the same point. */
  @ParameterizedTest
  @EnumSource
  void whatIsNotWrittenIsNotStored(Fault injected) throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> accept(proxy));
      cluster.startSecure(1, Map.of("advertised", "127.0.0.1:" + proxy.getLocalPort()));
      cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
      long lane = cluster.admin.cluster().lanes().getFirst().id();
      ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(5));
      Producer producer = cluster.braid.producer("payments", options);
      producer.send(Message.of("merchant", "first", new byte[1])).join();

      fault = injected;
      for (Socket socket : sockets) {
        socket.close();
      }
      Wait.millis(500);
      Throwable failure =
          producer.send(Message.of("merchant", "second", new byte[1])).handle((_, e) -> e).join();

      List<MessageId> stored =
          cluster.admin.readLane(lane, Range.ALL, 0).deliveries().stream()
              .map(Delivery::id)
              .toList();
      if (failure instanceof SendException it
          && it.outcome() == SendException.Outcome.NOT_WRITTEN) {
        assertThat(stored).as("stored, after \"%s\"", it.getMessage()).doesNotContain(it.id());
      }
    }
  }

  private void accept(ServerSocket proxy) {
    try {
      while (true) {
        join(proxy.accept());
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  /** The handshake is over once the client speaks after the node has. */
  private void join(Socket client) throws IOException {
    if (cluster.processes == null) {
      client.close();
      return;
    }
    Address address = cluster.processes.node(1).address();
    Socket node = new Socket(address.host(), address.port());
    sockets.add(client);
    AtomicBoolean nodeSpoke = new AtomicBoolean();
    AtomicBoolean shaken = new AtomicBoolean();
    copy(client, node, _ -> shaken.set(nodeSpoke.get()));
    copy(
        node,
        client,
        bytes -> {
          nodeSpoke.set(true);
          if (shaken.get() && fault == Fault.CUT) {
            throw new IllegalStateException();
          } else if (shaken.get() && fault == Fault.FLIPPED_BIT) {
            bytes[8] ^= 1;
          }
        });
  }

  private static void copy(Socket from, Socket to, Consumer<byte[]> meddle) {
    Thread.startVirtualThread(
        () -> {
          byte[] bytes = new byte[1 << 16];
          try (from;
              to) {
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
              meddle.accept(bytes);
              to.getOutputStream().write(bytes, 0, count);
            }
          } catch (IOException | IllegalStateException ended) {
            // Both ends are closed now.
          }
        });
  }
}
