package dev.braid.bridge;

import static org.apache.kafka.clients.producer.ProducerConfig.ACKS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.BATCH_SIZE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.BOOTSTRAP_SERVERS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.LINGER_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.MAX_BLOCK_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.MAX_REQUEST_SIZE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.TRANSACTIONAL_ID_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG;

import dev.braid.net.TextFile;
import dev.braid.protocol.Limits;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The settings of a bridge's Kafka clients: the operator's, over defaults that suit a bridge. */
public final class KafkaSettings {
  private static final Map<String, Object> DEFAULTS =
      Map.of(
          MAX_REQUEST_SIZE_CONFIG, 2 * Limits.MESSAGE_BYTES,
          BATCH_SIZE_CONFIG, 64 << 10,
          LINGER_MS_CONFIG, 0, // A sub-key's next message waits for this one's acknowledgement.
          MAX_BLOCK_MS_CONFIG, 5_000,
          REQUEST_TIMEOUT_MS_CONFIG, 10_000);

  private final Map<String, Object> values = new HashMap<>(DEFAULTS);
  private final Duration longestSend;

  private KafkaSettings(String servers, Properties given) {
    given.forEach((name, value) -> values.put((String) name, value));
    values.put(BOOTSTRAP_SERVERS_CONFIG, servers);
    values.put(KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    values.put(VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    ProducerConfig parsed = new ProducerConfig(values);
    if (!parsed.getString(ACKS_CONFIG).equals("-1")) {
      throw new ConfigException(
          "acks must be all, or Kafka may lose what the bridge has committed");
    } else if (parsed.getString(TRANSACTIONAL_ID_CONFIG) != null) {
      throw new ConfigException("a bridge uses no transactions, so remove transactional.id");
    }
    long deliveryMillis =
        values.containsKey(DELIVERY_TIMEOUT_MS_CONFIG)
            ? parsed.getInt(DELIVERY_TIMEOUT_MS_CONFIG)
            : parsed.getLong(LINGER_MS_CONFIG) + 2L * parsed.getInt(REQUEST_TIMEOUT_MS_CONFIG);
    values.put(DELIVERY_TIMEOUT_MS_CONFIG, Long.toString(deliveryMillis));
    longestSend = Duration.ofMillis(deliveryMillis).plusMillis(parsed.getLong(MAX_BLOCK_MS_CONFIG));
  }

  /**
   * Reads and checks them.
   *
   * @param file a Kafka producer's properties
   * @throws IllegalArgumentException if a setting is malformed, or could lose messages
   */
  public static KafkaSettings of(String servers, Optional<Path> file) throws IOException {
    Properties given = new Properties();
    given.load(new StringReader(file.map(TextFile::read).orElse("")));
    try {
      return new KafkaSettings(servers, given);
    } catch (ConfigException e) {
      throw new IllegalArgumentException("Kafka's settings: " + e.getMessage(), e);
    }
  }

  Map<String, Object> values() {
    return Map.copyOf(values);
  }

  String servers() {
    return (String) values.get(BOOTSTRAP_SERVERS_CONFIG);
  }

  /** By when the producer has answered a send, one way or the other. */
  Duration longestSend() {
    return longestSend;
  }
}
