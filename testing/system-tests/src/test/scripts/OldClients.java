import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;

/**
 * A producer and a worker, which an earlier release runs: see {@code OldClients} among the tests.
 * usage: OldClients.java SEEDS TOPIC
 */
void main(String[] args) throws Exception {
  LongAccumulator longest = new LongAccumulator(Math::max, 0);
  ProducerOptions patient = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(90));
  try (Braid braid = Braid.connect(args[0]);
      Producer producer = braid.producer(args[1], patient);
      Worker worker = braid.worker(args[1], "java", this::handle)) {
    int sent = 0;
    for (; !Files.exists(Path.of("stop")); sent++) {
      long began = System.nanoTime();
      byte[] value = Integer.toString(sent).getBytes(UTF_8);
      producer
          .send(Message.of("shop-" + sent % 20, "java-" + sent % 20, value))
          .thenRun(() -> longest.accumulate(System.nanoTime() - began));
      Thread.sleep(10);
    }
    producer.flush();
    IO.println("sent " + sent + " " + longest.get() / 1_000_000);
    worker.stopped().join();
  }
}

void handle(Delivery it) {
  String value = new String(it.message().value(), UTF_8);
  IO.println(it.message().subKey() + " " + value + " " + it.id());
}
