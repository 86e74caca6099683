package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/** As {@code produce.py}, on whichever version of the Java client is first on the class path. */
public final class JavaProducer {
  private JavaProducer() {}

  public static void main(String[] args) throws IOException {
    Properties settings = new Properties();
    for (int i = 1; i < args.length; i++) {
      settings.setProperty(args[i].split("=", 2)[0], args[i].split("=", 2)[1]);
    }
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        var record = new ProducerRecord<>(args[0], line.split(":", 2)[0], line.split(":", 2)[1]);
        record.headers().add("braid-sub-key", "order".getBytes(UTF_8));
        var _ = producer.send(record, JavaProducer::onAnswer);
      }
    }
  }

  private static void onAnswer(RecordMetadata unused, Exception error) {
    if (error != null) {
      System.out.println("Delivery failed: " + error);
    }
  }
}
