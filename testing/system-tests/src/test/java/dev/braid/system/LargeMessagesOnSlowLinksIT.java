package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A node closes half-sent requests only beyond 128 MiB of them, and "a retry adds no load to a full
 * link". So honest producers that need less than that must all get through.
 *
 * <p>Trigger: 120 producers each send one message of 1 MB, each over a link of its own at 4 Mbit/s.
 * A message takes 2 s, which is within a producer's own patience. Nothing fails.
 */
@Tag("slow")
class LargeMessagesOnSlowLinksIT {
  private static final int MESSAGE_BYTES = 1_000_000;
  private static final int BYTES_PER_SECOND = 500_000;
  private static final int STEP_BYTES = 16 << 10;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final AtomicLong carried = new AtomicLong();
  private final AtomicInteger closedByNode = new AtomicInteger();

  @Test
  void manyProducersAllGetThrough() throws IOException {
    run(120);
  }

  @Test
  void controlFewerProducersAllGetThrough() throws IOException {
    run(50);
  }

  private void run(int count) throws IOException {
    try (ServerSocket links = new ServerSocket(0, 4_096, InetAddress.getLoopbackAddress())) {
      Thread.ofVirtual().start(() -> accept(links));
      cluster.start(
          1, Map.of("advertised", "127.0.0.1:" + links.getLocalPort(), "io-threads", "2"));
      cluster.admin.createTopic("documents", 4, TopicSettings.DEFAULT.withSplitting(false));
      List<Producer> producers =
          Stream.generate(() -> cluster.braid.producer("documents")).limit(count).toList();
      producers.forEach(it -> it.send(Message.of("k", "first", new byte[1])).join());

      long began = System.nanoTime();
      List<CompletableFuture<Boolean>> sends = new ArrayList<>();
      for (Producer producer : producers) {
        Message document = Message.of("key-" + sends.size(), "document", new byte[MESSAGE_BYTES]);
        sends.add(producer.send(document).handle((_, failure) -> failure == null));
      }
      long saved = sends.stream().filter(CompletableFuture::join).count();
      String summary =
          "%d of %d saved after %d s; the links carried %d MB; the node closed %d connections"
              .formatted(
                  saved,
                  count,
                  Duration.ofNanos(System.nanoTime() - began).toSeconds(),
                  carried.get() / 1_000_000,
                  closedByNode.get());
      System.out.println(summary);
      producers.forEach(Producer::abort);
      assertThat(saved).as(summary).isEqualTo(count);
    }
  }

  private void accept(ServerSocket links) {
    try {
      while (true) {
        Socket client = links.accept();
        Thread.ofVirtual().start(() -> carry(client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  /** Only the way to the node is slow. It loses nothing, and never pauses for long. */
  private void carry(Socket client) {
    Address address = cluster.processes.node(1).address();
    try (client;
        Socket node = new Socket(address.host(), address.port())) {
      client.setTcpNoDelay(true);
      node.setTcpNoDelay(true);
      Thread.ofVirtual().start(() -> carryBack(node, client));
      InputStream in = client.getInputStream();
      byte[] step = new byte[STEP_BYTES];
      for (int count; (count = in.read(step)) > 0; ) {
        node.getOutputStream().write(step, 0, count);
        carried.addAndGet(count);
        Wait.millis(1_000L * count / BYTES_PER_SECOND);
      }
    } catch (IOException closed) {
      // Both ends see that.
    }
  }

  private void carryBack(Socket node, Socket client) {
    try (client) {
      node.getInputStream().transferTo(client.getOutputStream());
      closedByNode.incrementAndGet();
    } catch (IOException closed) {
      // Both ends see that.
    }
  }
}
