package dev.braid.bench.driver;

import dev.braid.bench.workload.Workload;
import dev.braid.server.security.Authority;
import java.nio.file.Path;
import java.util.Optional;

/**
 * How clients reach a cluster.
 *
 * @param authority the folder of the {@link Authority} that its certificates come from, or null
 *     without TLS
 */
public record Endpoint(String seeds, String authority) {
  /**
   * Where a run keeps its credentials, if it uses TLS. {@code BENCH_TLS} names a folder, and turns
   * TLS on whatever the workload says.
   */
  public static String authorityFor(Workload.Layout layout, Path runFolder) {
    return Optional.ofNullable(System.getenv("BENCH_TLS"))
        .orElse(layout.tls() ? runFolder.resolve("credentials").toString() : null);
  }

  /** The folder with a client's certificate and key. */
  public Optional<Path> clientCredentials() {
    return Optional.ofNullable(authority).map(folder -> Path.of(folder, Authority.ADMIN));
  }

  /** The authority, made now if its folder has none. */
  public Optional<Authority> issuer() {
    return Optional.ofNullable(authority).map(Path::of).map(Authority::in);
  }
}
