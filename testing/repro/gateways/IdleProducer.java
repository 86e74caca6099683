import java.nio.file.*;
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * usage: SERVERS. It starts 12 producers with default settings. Each sends once the file "go"
 * exists.
 */
public class IdleProducer {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
    var producers = new ArrayList<KafkaProducer<String, String>>();
    for (int i = 0; i < 12; i++) {
      producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
    }
    System.out.println("STARTED ");
    while (!Files.exists(Path.of("go"))) {
      Thread.sleep(100);
    }
    producers.forEach(
        it -> new Thread(() -> System.out.println("SENDS " + send(it) + ", " + send(it))).start());
  }

  static String send(KafkaProducer<String, String> producer) {
    try {
      producer.send(new ProducerRecord<>("payments", "merchant-1", "authorized")).get();
      return "saved";
    } catch (Exception e) {
      return "failed (" + e.getCause().getMessage() + ")";
    }
  }
}
