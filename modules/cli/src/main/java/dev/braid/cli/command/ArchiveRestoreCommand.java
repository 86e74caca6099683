package dev.braid.cli.command;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.archive.restore.Restore;
import dev.braid.archive.restore.Scope;
import dev.braid.history.CopyKind;
import dev.braid.protocol.port.Clock;
import dev.braid.view.Units;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Creates a topic from its archive, with the same IDs, settings and groups' progress.",
      "The topic appears only once it is whole."
    })
final class ArchiveRestoreCommand implements Runnable {
  private static final long PROGRESS_NANOS = 2 * Clock.SECOND;

  private record Restored(
      String topic, long messages, long manifest, String written, List<String> groups) {}

  @Parameters(paramLabel = "TOPIC")
  String topic;

  @Option(names = "--as", paramLabel = "NAME", description = "Gives the topic another name.")
  Optional<String> name = Optional.empty();

  @Option(
      names = "--at",
      paramLabel = "TIME|N",
      description =
          "The last manifest that was written by this time or age, or the one with this number."
              + " Default: the newest")
  Optional<String> at = Optional.empty();

  @Option(
      names = "--messages",
      paramLabel = "WHICH",
      description =
          "unhandled: those that some group had yet to handle; retained: those that the cluster"
              + " had; or all. Default: retained")
  Scope scope = Scope.RETAINED;

  @Mixin StoreOptions store;
  @Mixin ClusterOptions cluster;

  private long progressAt = System.nanoTime() + PROGRESS_NANOS;

  @Override
  public void run() {
    Restored it = store.use(topic, this::restore);
    cluster.print(
        it,
        "Restored "
            + it.topic
            + " with "
            + Units.count(it.messages, "message")
            + " and "
            + Units.count(it.groups.size(), "group")
            + ", as of manifest "
            + it.manifest
            + ", which was written at "
            + it.written
            + ".");
  }

  private Restored restore(Archive archive) {
    Manifest manifest = archive.manifest(chosen(archive));
    String as = name.orElse(topic);
    long messages =
        cluster.ask(
            admin -> new Restore(admin, archive, manifest, scope, as).run(this::onProgress));
    List<String> groups = new ArrayList<>();
    for (TopicState.Group group : manifest.topic().groups()) {
      if (group.hold().overtaken()) {
        cluster.warn("group " + group.name() + " is left out, since retention had overtaken it");
      } else {
        groups.add(group.name());
        if (!group.strict() && CopyKind.of(group.name()).equals(Optional.of(CopyKind.MIRROR))) {
          cluster.warn(CopyKind.doubtAbout(group.name()));
        }
      }
    }
    return new Restored(
        as,
        messages,
        manifest.number(),
        Instant.ofEpochMilli(manifest.timeMillis()).toString(),
        groups);
  }

  private long chosen(Archive archive) {
    long last = archive.lastManifest();
    long first = archive.expired().manifests();
    long number = last;
    if (at.isPresent() && at.get().matches("\\d{1,15}")) {
      number = Long.parseLong(at.get());
    } else if (at.isPresent()) {
      long millis = Units.parseTime(at.get(), System.currentTimeMillis());
      number = archive.firstManifest(last, it -> it.timeMillis() > millis) - 1;
    }
    if (number < first || number > last) {
      throw new IllegalArgumentException(
          archive
              + " has no manifest for "
              + at.orElse("a restore")
              + ": it has "
              + first
              + " to "
              + last);
    }
    return number;
  }

  private void onProgress(long messages) {
    if (System.nanoTime() - progressAt > 0) {
      progressAt = System.nanoTime() + PROGRESS_NANOS;
      cluster.note(Map.of("messages", messages), Units.count(messages, "message") + " so far");
    }
  }
}
