import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's idempotent producer, which sends each line of its input once. */
public class LineProducer {
  public static void main(String[] args) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", args[0]);
    settings.put("delivery.timeout.ms", args[1]);
    var text = new StringSerializer();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (String line : (Iterable<String>) input.lines()::iterator) {
        producer.send(
            new ProducerRecord<>("payments", "merchant-1", line),
            (_, e) -> System.out.println("ANSWER " + line + " " + (e == null ? "saved" : e)));
      }
    }
  }
}
