import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** One Kafka producer, flat out. Arguments: the Kafka port, and a topic. */
public class KafkaFlatOut {
  public static void main(String[] args) throws Exception {
    for (int[] spec :
        new int[][] {
          {20, 1_000_000, 16},
          {20, 1_000_000, 16},
          {10_000, 5_000, 16},
          {10_000, 20_000, 512},
          {1_000_000, 300, 16}
        }) {
      Map<String, Object> settings =
          Map.of("bootstrap.servers", args[0], "batch.size", spec[2] << 10);
      try (var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
        byte[] value = new byte[spec[0]];
        producer.send(new ProducerRecord<>(args[1], "first", value)).get();
        long began = System.nanoTime();
        java.util.concurrent.Future<?> last = null;
        for (int i = 0; i < spec[1]; i++) {
          last = producer.send(new ProducerRecord<>(args[1], "merchant-" + i % 4096, value));
        }
        producer.flush();
        last.get();
        System.out.printf(
            "kafka %d B in %d KiB: %.0f/s; ",
            spec[0], spec[2], spec[1] * 1e9 / (System.nanoTime() - began));
      }
    }
  }
}
