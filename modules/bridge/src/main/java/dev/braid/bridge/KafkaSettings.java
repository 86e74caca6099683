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
import dev.braid.protocol.model.Unicode;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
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

  /** With those whose value is one class, these name plug-ins. */
  private static final Set<String> PLUG_IN_LISTS =
      Set.of("interceptor.classes", "metric.reporters", "security.providers", "config.providers");

  private final Map<String, Object> values = new HashMap<>(DEFAULTS);
  private final Duration longestSend;

  private KafkaSettings(String servers, Properties given) {
    requireKnown(given.stringPropertyNames());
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
    for (String name : given.stringPropertyNames()) {
      if (Unicode.hasLostBytes(name + given.getProperty(name))) {
        throw new IllegalArgumentException(
            "Kafka's settings: " + name + " is not UTF-8; save the file as UTF-8");
      }
    }
    try {
      return new KafkaSettings(servers, given);
    } catch (ConfigException e) {
      throw new IllegalArgumentException("Kafka's settings: " + e.getMessage(), e);
    }
  }

  /**
   * Kafka ignores a name that it does not know, so a slip in {@code security.protocol} would send
   * in clear. A plug-in may read any name, but none that passes for one of Kafka's.
   */
  private static void requireKnown(Set<String> names) {
    Map<String, ConfigDef.ConfigKey> known =
        new HashMap<>(AdminClientConfig.configDef().configKeys());
    known.putAll(ProducerConfig.configDef().configKeys());
    boolean hasPlugIn =
        names.stream()
            .anyMatch(
                it ->
                    PLUG_IN_LISTS.contains(it)
                        || (known.containsKey(it)
                            && known.get(it).type == ConfigDef.Type.CLASS
                            && !it.endsWith(".serializer")));
    for (String name : new TreeSet<>(names)) {
      boolean mayBeOfAPlugIn =
          hasPlugIn
              && !letters(name).startsWith("security")
              && !letters(name).matches("s.{4,8}protocol")
              && known.keySet().stream().noneMatch(it -> letters(it).equals(letters(name)));
      if (!known.containsKey(name) && !PLUG_IN_LISTS.contains(name) && !mayBeOfAPlugIn) {
        throw new ConfigException(
            "a Kafka producer has no setting " + name + ": correct it, or remove it");
      }
    }
  }

  private static String letters(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "");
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
