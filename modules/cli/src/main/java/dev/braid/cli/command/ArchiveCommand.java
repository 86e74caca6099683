package dev.braid.cli.command;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.archive.restore.ArchiveExpiry;
import dev.braid.archive.write.Archiver;
import dev.braid.client.Braid;
import dev.braid.history.ArchiveNames;
import dev.braid.history.CopyKind;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.view.CopyLag;
import dev.braid.view.Snapshot;
import dev.braid.view.Units;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "archive",
    description = "Keeps a topic's history in a bucket or a folder, and restores it.",
    subcommands = ArchiveRestoreCommand.class)
final class ArchiveCommand {
  /**
   * An archive's state.
   *
   * @param from null if it has the topic's beginning
   * @param lag null if the cluster was not asked, or is not writing it
   */
  record Status(
      String name,
      String from,
      long firstManifest,
      long newestManifest,
      String written,
      List<String> groups,
      CopyLag lag) {}

  @Command(
      description = {
        "Copies a topic to its archive, until it is stopped. Run two or more, on different"
            + " machines.",
        "From its first start, retention keeps whatever has not been archived."
      })
  void run(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Mixin StoreOptions store,
      @Mixin ClusterOptions cluster) {
    try (StopSignal signal = new StopSignal();
        Braid braid = cluster.connect()) {
      store.use(
          topic,
          archive -> {
            Archiver.run(braid, archive, signal.received());
            return null;
          });
    }
  }

  @Command(description = "Shows what an archive holds, and how far behind it is.")
  void status(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(names = "--offline", description = "Asks no cluster.") boolean offline,
      @Mixin StoreOptions store,
      @Mixin ClusterOptions cluster) {
    Status status =
        store.use(
            topic, archive -> statusOf(archive, offline ? Optional.empty() : Optional.of(cluster)));
    String text =
        String.join(
            "\n",
            status.name
                + " has "
                + topic
                + " from "
                + Objects.requireNonNullElse(status.from, "its beginning")
                + ".",
            "Its manifests are "
                + status.firstManifest
                + " to "
                + status.newestManifest
                + ". The last was written at "
                + status.written
                + ".",
            status.groups.isEmpty()
                ? "It has no groups."
                : "It has the groups " + String.join(", ", status.groups) + ".",
            status.lag != null
                ? status.lag.text()
                : offline ? "" : "This cluster does not write it.");
    cluster.print(status, text);
  }

  /** Its lag is its group's, which says nothing of an old copy. */
  private static void requireWhole(Archive archive, List<Span> passed) {
    List<Span> lacking = Offsets.of(archive.newest().archived()).ahead(passed);
    if (!lacking.isEmpty()) {
      throw new ArchiveException(
          archive
              + " lacks "
              + lacking.getFirst()
              + ", which its copiers have passed. It is an old copy, or its newest manifests are"
              + " missing");
    }
  }

  private static Status statusOf(Archive archive, Optional<ClusterOptions> cluster) {
    Optional<Snapshot> snapshot = cluster.map(it -> it.snapshotOf(null));
    Manifest newest = archive.newest();
    Manifest.Start start = newest.start();
    snapshot.ifPresent(
        it ->
            requireWhole(archive, it.passedBy(start.identity().clusterId(), start.copiersGroup())));
    Archive.Expired expired = archive.expired();
    String name = ArchiveNames.of(archive.topic(), newest.start().identity().id()).group();
    long dropped = Math.max(newest.start().droppedMillis(), expired.newestMillis());
    return new Status(
        name,
        dropped == 0 ? null : Instant.ofEpochMilli(dropped + 1).toString(),
        expired.manifests(),
        newest.number(),
        Instant.ofEpochMilli(newest.timeMillis()).toString(),
        newest.topic().groups().stream().map(TopicState.Group::name).toList(),
        snapshot.stream()
            .flatMap(
                now ->
                    now.topics(null).stream()
                        .flatMap(it -> CopyLag.of(now, it, CopyKind.ARCHIVE).stream()))
            .filter(it -> it.name().equals(name))
            .findAny()
            .orElse(null));
  }

  @Command(
      description = "Deletes old messages from an archive, but none that a restore would need.")
  void expire(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(
              names = "--before",
              required = true,
              paramLabel = "TIME",
              description = "An age, such as 90d, or a time with its zone.")
          String before,
      @Mixin StoreOptions store,
      @Mixin Output output) {
    long manifests =
        store.use(
            topic,
            archive -> {
              // Manifests are dated by the cluster, so no one clock that is ahead makes messages
              // old.
              long now = Math.min(System.currentTimeMillis(), archive.newest().timeMillis());
              return ArchiveExpiry.run(archive, Units.parseTime(before, now));
            });
    output.done("Deleted " + Units.count(manifests, "manifest") + ", and their messages.");
  }
}
