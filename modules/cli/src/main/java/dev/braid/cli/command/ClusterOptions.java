package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.server.Setting;
import dev.braid.server.local.LocalCluster;
import dev.braid.view.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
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
  private String seeds;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long to wait for an answer. Default: 10s")
  private Duration timeout;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      defaultValue = "${env:BRAID_CREDENTIALS}",
      description =
          "Holds ca.crt, and tls.crt and tls.key or token. BRAID_TOKEN may give the token."
              + " Default: BRAID_CREDENTIALS, or the local cluster's admin")
  private Path credentials;

  List<Address> seeds() {
    return Address.parseAll(
        seeds != null ? seeds : Latest.SEEDS.read().orElse(Setting.DEFAULT_ADDRESS));
  }

  /** Whether they mean the cluster that was last started from this folder. */
  boolean isLocal() {
    return seeds == null && Latest.SEEDS.read().isPresent() && LocalCluster.exists(Latest.folder());
  }

  Duration timeout() {
    return timeout;
  }

  Braid connect() {
    Braid.Builder builder = Braid.builder().seeds(seeds()).timeout(timeout);
    Optional.ofNullable(credentials).or(this::localCredentials).ifPresent(builder::credentials);
    return builder.token(System.getenv().getOrDefault("BRAID_TOKEN", "")).build();
  }

  private Optional<Path> localCredentials() {
    return seeds == null ? Latest.CREDENTIALS.read().map(Path::of) : Optional.empty();
  }

  <T> T ask(Function<Admin, T> question) {
    try (Braid braid = connect();
        Admin admin = braid.admin()) {
      return question.apply(admin);
    }
  }

  /** Makes a change, and says so. */
  void change(Consumer<Admin> change, String what) {
    done(
        ask(
            admin -> {
              change.accept(admin);
              return what;
            }));
  }

  /** Prints what was made of a snapshot's topics, and then fails if that may be old or partial. */
  void show(Snapshot from, List<TopicInfo> topics, Object value, String text) {
    print(value, text);
    requireWhole(from, topics);
  }

  static void requireWhole(Snapshot now, List<TopicInfo> topics) {
    if (now.isStale()) {
      throw new IllegalStateException(Snapshot.STALE);
    } else if (now.isPartial(topics)) {
      throw new IllegalStateException("there may be more: " + Snapshot.UNREPORTED);
    }
  }

  /** Waits briefly for every report of the topic, or of all if its name is null. */
  Snapshot snapshotOf(String topic) {
    return ask(admin -> snapshotOf(admin, topic));
  }

  Snapshot snapshotOf(Admin admin, String topic) {
    return snapshot(admin, it -> !it.isPartial(it.topics(topic)));
  }

  /** One that passes a test; or else the last, after {@linkplain Snapshot#awaitWhole a wait}. */
  Snapshot snapshot(Admin admin, Predicate<Snapshot> isWhole) {
    return Snapshot.awaitWhole(() -> Snapshot.take(admin), isWhole, timeout);
  }
}
