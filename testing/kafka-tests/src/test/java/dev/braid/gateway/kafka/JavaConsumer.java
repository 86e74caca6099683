package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads and commits every partition, for {@code judge_readers.py}: SERVERS TOPIC FILE. */
public final class JavaConsumer {
  static final String GROUP = "reports";

  private JavaConsumer() {}

  public static void main(String[] args) throws IOException {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            args[0],
            "group.id",
            GROUP,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            "false");
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text);
        Writer out = Files.newBufferedWriter(Path.of(args[2]))) {
      consumer.assign(
          consumer.partitionsFor(args[1]).stream()
              .map(it -> new TopicPartition(it.topic(), it.partition()))
              .toList());
      while (true) {
        var records = consumer.poll(Duration.ofSeconds(1));
        for (var record : records) {
          out.write(lineOf(record));
        }
        out.flush();
        consumer.commitSync(records.nextOffsets());
        for (var it : records.nextOffsets().entrySet()) {
          out.write("committed " + it.getKey().partition() + " " + it.getValue().offset() + "\n");
        }
        out.flush();
      }
    }
  }

  static String lineOf(ConsumerRecord<String, String> it) {
    String subKey = new String(it.headers().lastHeader("braid-sub-key").value(), UTF_8);
    String id = new String(it.headers().lastHeader("braid-id").value(), UTF_8);
    return "%d %d %s %s %s %s\n"
        .formatted(it.partition(), it.offset(), it.key(), subKey, it.value(), id);
  }
}
