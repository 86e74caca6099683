package dev.braid.examples;

import dev.braid.client.Braid;
import dev.braid.protocol.model.Address;
import java.nio.file.Path;

/** How the examples connect. */
final class Cluster {
  private Cluster() {}

  /** A secured cluster needs a folder of credentials, named as for the command line. */
  static Braid connect(String seeds) {
    Braid.Builder builder = Braid.builder().seeds(Address.parseAll(seeds));
    String credentials = System.getenv().getOrDefault("BRAID_CREDENTIALS", "");
    return (credentials.isEmpty() ? builder : builder.credentials(Path.of(credentials))).build();
  }
}
