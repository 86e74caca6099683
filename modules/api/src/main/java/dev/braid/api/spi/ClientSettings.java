package dev.braid.api.spi;

import dev.braid.api.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What {@link dev.braid.api.Braid.Builder} was told. */
public record ClientSettings(
    List<Address> seeds, Optional<Path> credentials, String token, int threads, Duration timeout) {
  public ClientSettings {
    if (credentials.isEmpty() && !token.isEmpty()) {
      throw new IllegalArgumentException("a token is only sent over TLS: give credentials too");
    }
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "ClientSettings" + seeds;
  }
}
