package dev.braid.cli.command;

import dev.braid.api.Address;
import dev.braid.api.Braid;
import dev.braid.client.ClusterAdmin;
import dev.braid.server.Setting;
import dev.braid.view.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that talks to a cluster. */
final class ClusterOptions extends Output {
  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:BRAID_SEEDS}",
      description =
          "Any of the cluster's nodes. Default: BRAID_SEEDS, or the cluster last started from this"
              + " folder, or "
              + Setting.DEFAULT_ADDRESS)
  private @Nullable String seeds;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long to wait for an answer. Default: 10s")
  @SuppressWarnings("NullAway.Init")
  private Duration timeout;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      defaultValue = "${env:BRAID_CREDENTIALS}",
      description =
          "Holds ca.crt, and tls.crt and tls.key or token. BRAID_TOKEN may give the token."
              + " Default: BRAID_CREDENTIALS, or the local cluster's admin")
  private @Nullable Path credentials;

  List<Address> seeds() {
    return Address.parseAll(
        seeds != null ? seeds : Latest.SEEDS.read().orElse(Setting.DEFAULT_ADDRESS));
  }

  Braid connect() {
    Braid.Builder builder = Braid.builder().seeds(seeds()).timeout(timeout);
    Optional.ofNullable(credentials).or(this::localCredentials).ifPresent(builder::credentials);
    return builder.token(System.getenv().getOrDefault("BRAID_TOKEN", "")).build();
  }

  private Optional<Path> localCredentials() {
    return seeds == null ? Latest.CREDENTIALS.read().map(Path::of) : Optional.empty();
  }

  <T> T ask(Function<ClusterAdmin, T> question) {
    try (Braid braid = connect();
        ClusterAdmin admin = ClusterAdmin.of(braid)) {
      return question.apply(admin);
    }
  }

  /** Makes a change, and says so. */
  void change(Consumer<ClusterAdmin> change, String what) {
    done(
        ask(
            admin -> {
              change.accept(admin);
              return what;
            }));
  }

  Snapshot snapshot() {
    return ask(Snapshot::take);
  }
}
