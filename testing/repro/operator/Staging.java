import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/**
 * Twenty applications, each with a worker and a producer of 10 messages. The argument is their
 * seeds.
 */
public class Staging {
  public static void main(String[] args) throws Exception {
    List<Braid> all = new ArrayList<>();
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      Braid braid =
          Braid.builder().seeds(Address.parseAll(args[0])).timeout(Duration.ofMinutes(2)).build();
      all.add(braid);
      braid.worker(
          "payments",
          "ledger",
          it -> System.out.println("handled " + new String(it.message().value())));
      Producer producer =
          braid.producer("payments", ProducerOptions.DEFAULT.withDeadline(Duration.ofMinutes(2)));
      for (int n = 2001 + 10 * i; n < 2011 + 10 * i; n++) {
        String value = "" + n;
        sends.add(
            producer
                .send(Message.of("k" + n, "s", value.getBytes()))
                .thenRun(() -> System.out.println("saved " + value)));
      }
      Thread.sleep(37);
    }
    System.out.println("started 0");
    sends.forEach(CompletableFuture::join);
    Thread.sleep(4_000);
    all.forEach(Braid::close);
  }
}
