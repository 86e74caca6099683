package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One client's flood through a relay does not shut other topics' producers out of it. */
@Tag("slow")
class SharedRelayIT {
  private static final int SIEGE_MILLIS = 20_000;
  private static final int PROMISED_MILLIS = 5_000;
  private static final long NO_SUCH_LANE = 9_999;
  private static final int BATCH = 1_000;
  private static final String SECRET = "secret";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private SSLContext mallory;
  private volatile boolean over;

  @AfterEach
  void lift() {
    over = true;
  }

  /** Every producer relays in a cluster of over 32 nodes. */
  @Test
  void aFloodThroughARelayDelaysNoOtherTopicsRelayedSends() {
    assertBriefBesideAFlood(ProducerOptions.DEFAULT.withDirectConnections(1));
  }

  /** The control: the nodes themselves have time to spare. */
  @Test
  void aFloodThroughARelayDelaysNoOtherTopicsDirectSends() {
    assertBriefBesideAFlood(ProducerOptions.DEFAULT);
  }

  private void assertBriefBesideAFlood(ProducerOptions options) {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("clicks", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payments", 6, TopicSettings.DEFAULT);
    mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory produce clicks");
    Wait.millis(3_000);

    try (Producer producer = cluster.braid.producer("payments", options)) {
      producer.send(Message.of("merchant", "order", new byte[8])).join();
      besiege(cluster.admin.cluster().topic("clicks").orElseThrow().id());
      List<CompletableFuture<Long>> waits = new ArrayList<>();
      for (int i = 0; i < SIEGE_MILLIS / 10; i++) {
        long began = System.nanoTime();
        waits.add(
            producer
                .send(Message.of("merchant-" + i % 200, "order", new byte[8]))
                .handle((_, _) -> (System.nanoTime() - began) / 1_000_000));
        Wait.millis(10);
      }
      over = true;
      List<Long> millis = waits.stream().map(CompletableFuture::join).sorted().toList();
      assertThat(millis.getLast())
          .as(
              "the longest wait of a payment, in ms; the median is %d",
              millis.get(millis.size() / 2))
          .isLessThan(PROMISED_MILLIS);
    }
  }

  /** One connection for each relay and each other node. */
  private void besiege(int topic) {
    MessageId id = new MessageId(Identities.idOf(SECRET), 0);
    byte[] record = Records.encode(id, Message.of("", "", new byte[0]));
    byte[] append =
        Request.CODEC.encode(Request.Appends.of(topic, NO_SUCH_LANE, 0, 0, 0, 0, 0, false, record));
    for (LocalNode to : cluster.processes.nodes()) {
      byte[] frame = Request.CODEC.encode(new Request.Relay(to.id(), append));
      ByteBuffer frames = ByteBuffer.allocate(BATCH * (4 + frame.length));
      while (frames.hasRemaining()) {
        frames.putInt(frame.length).put(frame);
      }
      for (LocalNode relay : cluster.processes.nodes()) {
        if (relay.id() != to.id()) {
          Thread.ofPlatform().daemon().start(() -> flood(relay.address(), frames.array()));
        }
      }
    }
  }

  private void flood(Address relay, byte[] frames) {
    while (!over) {
      try (Socket socket = mallory.getSocketFactory().createSocket(relay.host(), relay.port())) {
        Wire wire = new Wire(socket);
        wire.greet();
        wire.send(new Request.Prove(SECRET));
        Thread.ofPlatform().daemon().start(() -> discardReplies(socket));
        while (!over) {
          socket.getOutputStream().write(frames);
        }
      } catch (IOException | ClassCastException cutOffOrRefused) {
        Wait.millis(100);
      }
    }
  }

  private static void discardReplies(Socket socket) {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException closed) {
      // Its sender dials again.
    }
  }
}
