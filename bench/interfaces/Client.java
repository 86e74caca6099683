import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Message;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The Java and Kafka clients of bench/interfaces/run, which describes the arguments. */
public final class Client {
  private Client() {}

  public static void main(String[] args) throws Exception {
    String seeds = args[1];
    String topic = args[2];
    int count = Integer.parseInt(args[3]);
    var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", seeds));
    for (String it : List.of(args).subList(5, args.length)) {
      settings.put(it.split("=")[0], it.split("=")[1]);
    }
    switch (args[0]) {
      case "send" -> send(seeds, topic, count);
      case "receive" ->
          System.out.println(String.join("\n", receive(seeds, topic, count, args[4])));
      case "kafka-send" -> send(settings, topic, count);
      default -> System.out.println(String.join("\n", receive(settings, topic, count, args[4])));
    }
  }

  private static Iterable<Message> messages(int count) throws Exception {
    byte[] filler = Files.readAllBytes(Path.of("filler"));
    return Files.readAllLines(Path.of("plan")).stream()
            .limit(count)
            .map(
                line -> {
                  String[] parts = line.split(" ");
                  byte[] value = filler.clone();
                  System.arraycopy(bytes(parts[2]), 0, value, 0, parts[2].length());
                  return Message.of(parts[0], parts[1], value);
                })
        ::iterator;
  }

  private static void send(String seeds, String topic, int count) throws Exception {
    try (Braid braid = Braid.connect(seeds);
        Producer producer = braid.producer(topic)) {
      messages(count).forEach(producer::send);
    }
  }

  private static void send(Map<String, Object> settings, String topic, int count) throws Exception {
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (Message it : messages(count)) {
        var record = new ProducerRecord<>(topic, bytes(it.key()), it.value());
        record.headers().add("braid-sub-key", bytes(it.subKey()));
        producer.send(record);
      }
    }
  }

  private static List<String> receive(String seeds, String topic, int count, String group)
      throws InterruptedException {
    var seen = new ArrayList<String>();
    var all = new CountDownLatch(count);
    try (Braid braid = Braid.connect(seeds);
        var _ =
            braid.batchWorker(
                topic,
                group,
                WorkerOptions.DEFAULT,
                batch -> {
                  batch.forEach(it -> seen.add(summary(it.message().value())));
                  batch.forEach(_ -> all.countDown());
                })) {
      all.await();
    }
    return seen;
  }

  private static List<String> receive(
      Map<String, Object> settings, String topic, int count, String group) {
    settings.putAll(Map.of("group.id", group, "auto.offset.reset", "earliest"));
    var seen = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (seen.size() < count) {
        consumer.poll(Duration.ofSeconds(1)).forEach(it -> seen.add(summary(it.value())));
      }
    }
    return seen;
  }

  private static String summary(byte[] value) {
    return new String(value, 0, 8, StandardCharsets.UTF_8) + " " + value.length;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
