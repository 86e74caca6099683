package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.net.ClientThreads;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Host;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Other threads make and close producers while their client is closing. */
@Timeout(60)
class ClosingProducersTest {
  private static final Message MESSAGE = Message.of("merchant", "order", new byte[1]);

  private final ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Address> seeds = List.of(new Address("127.0.0.1", silent.getLocalPort()));

  ClosingProducersTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    silent.close();
  }

  @Test
  void noProducerIsMadeWhileTheOthersAreFlushed() throws InterruptedException {
    Braid braid = Braid.builder().seeds(seeds).build();
    Producer flushing = braid.producer("payments");
    var unused = flushing.send(MESSAGE);
    Thread closer = new Thread(braid::close);
    closer.start();
    try {
      while (!closer.getState().name().endsWith("WAITING")) {
        Thread.sleep(1);
      }
      assertThatIllegalStateException().isThrownBy(() -> braid.producer("payments"));
      assertThatIllegalStateException().isThrownBy(() -> braid.namedProducer("payments", "outbox"));
    } finally {
      flushing.abort();
      closer.join();
    }
  }

  @Test
  void theThreadsMayEndAsSoonAsNoProducerIsOpen() {
    ClientThreads threads = ClientThreads.start("test", 1);
    @SuppressWarnings("serial")
    Set<OpenProducer> open =
        new HashSet<>() {
          @Override
          public boolean remove(Object producer) {
            new Thread(threads::close).start();
            while (!threads.eventLoopOf(threads.next()).isShuttingDown()) {
              Thread.onSpinWait();
            }
            var ended = threads.eventLoopOf(threads.next()).terminationFuture();
            ended.awaitUninterruptibly(500); // It cannot end while it needs the producer's monitor.
            return super.remove(producer);
          }
        };
    Host host = threads.next();
    Contact contact = new Contact(seeds, "");
    MapFetcher maps = new MapFetcher(host, contact);
    Producer producer =
        new BufferedProducer(host, maps, contact, "payments", 7, ProducerOptions.DEFAULT, open);
    var sent = producer.send(MESSAGE);

    producer.abort();
    assertThat(sent.exceptionally(failure -> null)).succeedsWithin(Duration.ofSeconds(30));
  }
}
