package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;

/**
 * The clients that may be idempotent, by the exact name and version that they give in ApiVersions.
 * One that is wrongly listed repeats or reorders records: see journal/kafka-port.md.
 */
final class TrustedClients {
  static final Set<String> ALL = read();

  private TrustedClients() {}

  private static Set<String> read() {
    try (InputStream file = TrustedClients.class.getResourceAsStream("trusted-clients.txt")) {
      return new String(file.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .collect(toUnmodifiableSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
