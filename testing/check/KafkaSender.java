import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** Kafka's Java producer, as an outside client: KafkaSender TOPIC SETTING=VALUE... */
public final class KafkaSender {
  public static void main(String[] args) throws IOException {
    Properties settings = new Properties();
    settings.load(new StringReader(String.join("\n", List.of(args).subList(1, args.length))));
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
      producer.partitionsFor(args[0]);
      System.out.println("ready");
      for (String line; (line = input.readLine()) != null; ) {
        String[] words = line.split(" ");
        var record = new ProducerRecord<>(args[0], words[1], HexFormat.of().parseHex(words[4]));
        record.headers().add("braid-sub-key", words[2].getBytes(UTF_8));
        record.headers().add("h0", HexFormat.of().parseHex(words[3]));
        producer.send(
            record,
            (_, error) ->
                System.out.println(
                    words[0] + (error == null ? " saved ?" : " unknown ? " + error)));
      }
    }
  }
}
