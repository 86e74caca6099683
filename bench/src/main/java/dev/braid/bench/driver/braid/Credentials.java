package dev.braid.bench.driver.braid;

import dev.braid.client.Braid;
import dev.braid.server.security.Authority;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Turns on TLS and the rules if {@code BENCH_TLS} names a folder, which is filled as need be. */
final class Credentials {
  private static final Optional<Path> FOLDER =
      Optional.ofNullable(System.getenv("BENCH_TLS")).map(Path::of);

  private Credentials() {}

  static List<String> flagsOf(int node) {
    return FOLDER
        .map(Authority::in)
        .map(
            it ->
                List.of(
                    "--credentials=" + it.node(node, List.of("127.0.0.1")),
                    "--access=" + it.rules()))
        .orElse(List.of());
  }

  static String scheme() {
    return FOLDER.isPresent() ? "https://" : "http://";
  }

  static Braid.Builder builder() {
    Braid.Builder builder = Braid.builder();
    FOLDER.ifPresent(folder -> builder.credentials(folder.resolve(Authority.ADMIN)));
    return builder;
  }
}
