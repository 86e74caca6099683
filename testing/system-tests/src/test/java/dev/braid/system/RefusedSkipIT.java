package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A command that was carried out must not be answered with a plain refusal.
 *
 * <p>Trigger: for 2 s, what a node sends to the operator is lost, and a skip is sent meanwhile.
 *
 * <p>Effect: the message is skipped for good, and the operator is told "the group is not stuck on"
 * it, which is also the answer when a last attempt has succeeded.
 *
 * <p>Cause: skips, dead-letterings, releases and splits have no ticket, so {@code Call} repeats
 * them and reports the second answer. It adds "may have been carried out" only if the first
 * connection was welcomed ({@code Call.onLost}), but the command leaves right behind the hello.
 */
@Tag("slow")
class RefusedSkipIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Long> booked = new CopyOnWriteArrayList<>();

  /** Without the loss is the control. */
  @ParameterizedTest(name = "the first connection's replies are lost: {0}")
  @ValueSource(booleans = {false, true})
  void aSkipThatWasCarriedOutIsNotRefused(boolean lossy) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    Producer producer = cluster.braid.producer("pay");
    MessageId bad = producer.send(event("12,50")).join();
    producer.send(event("700")).join();
    cluster.braid.worker("pay", "ledger", this::book).ready().join();
    Wait.until(() -> assertThat(ledger().stuck()).hasSize(1));
    long lane = ledger().stuck().getFirst().lane();
    int group = cluster.snapshot().group("pay", "ledger").id();

    Throwable refusal;
    try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Braid operator = Braid.connect("127.0.0.1:" + proxy.getLocalPort())) {
      Thread.startVirtualThread(() -> forward(proxy, lossy));
      refusal = catchThrowable(() -> operator.admin().skipMessage(lane, group, bad));
    }

    Wait.until(() -> assertThat(booked).as("booked, after the skip").containsExactly(700L));
    if (refusal != null) {
      assertThat(refusal.getMessage()).contains("may have been carried out");
    }
  }

  private void book(Delivery delivery) {
    booked.add(Long.parseLong(new String(delivery.message().value(), UTF_8)));
  }

  private static Message event(String cents) {
    return Message.of("shop", "order", cents.getBytes(UTF_8));
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger"));
  }

  private void forward(ServerSocket proxy, boolean lossy) {
    Address address = cluster.processes.node(1).address();
    try {
      for (boolean losing = lossy; ; losing = false) {
        Socket client = proxy.accept();
        Socket node = new Socket(address.host(), address.port());
        copy(client, node.getOutputStream());
        copy(node, losing ? OutputStream.nullOutputStream() : client.getOutputStream());
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private static void copy(Socket from, OutputStream to) {
    Thread.startVirtualThread(
        () -> {
          try (to) {
            from.getInputStream().transferTo(to);
          } catch (IOException closed) {
            // So is the other end, now.
          }
        });
  }
}
