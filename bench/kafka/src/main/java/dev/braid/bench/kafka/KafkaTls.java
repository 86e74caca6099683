package dev.braid.bench.kafka;

import dev.braid.bench.driver.Endpoint;
import dev.braid.net.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Kafka's settings for mutual TLS, on the same certificates that Braid would use. */
final class KafkaTls {
  private KafkaTls() {}

  /** What any client needs to reach the cluster. More may be added. */
  static Map<String, Object> forClient(Endpoint endpoint) {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", endpoint.seeds()));
    endpoint
        .clientCredentials()
        .ifPresent(
            folder -> {
              settings.put("security.protocol", "SSL");
              settings.putAll(stores(folder));
            });
    return settings;
  }

  static Map<String, String> stores(Path credentials) {
    try {
      return Map.of(
          "ssl.keystore.type", "PEM",
          "ssl.keystore.key", Files.readString(credentials.resolve(Tls.KEY)),
          "ssl.keystore.certificate.chain", Files.readString(credentials.resolve(Tls.CERTIFICATE)),
          "ssl.truststore.type", "PEM",
          "ssl.truststore.certificates", Files.readString(credentials.resolve(Tls.AUTHORITY)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
