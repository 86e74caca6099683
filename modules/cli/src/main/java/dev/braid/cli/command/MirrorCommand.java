package dev.braid.cli.command;

import dev.braid.archive.mirror.Mirror;
import dev.braid.archive.mirror.Switchover;
import dev.braid.client.Braid;
import dev.braid.history.CopyKind;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.view.CopyLag;
import dev.braid.view.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mirror",
    description = "Keeps a topic's standby at a second site, and switches to it.")
final class MirrorCommand {
  /** Neither has a default, so that no command runs in the wrong direction. */
  static final class Sites extends Output {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "HOST:PORT,...",
        description = "Any nodes of the site that takes writes.")
    private String from;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "HOST:PORT,...",
        description = "Any nodes of the standby's site.")
    private String to;

    @Option(
        names = "--from-credentials",
        paramLabel = "FOLDER",
        description = "As --credentials of other commands.")
    private Path fromCredentials;

    @Option(
        names = "--to-credentials",
        paramLabel = "FOLDER",
        description = "The same, for the standby's site.")
    private Path toCredentials;

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        defaultValue = "10s",
        description = "How long to wait for an answer. Default: 10s")
    private Duration timeout;

    Braid source() {
      return connect(from, fromCredentials);
    }

    Braid standby() {
      return connect(to, toCredentials);
    }

    private Braid connect(String seeds, Path credentials) {
      Braid.Builder builder = Braid.builder().seeds(Address.parseAll(seeds)).timeout(timeout);
      Optional.ofNullable(credentials).ifPresent(builder::credentials);
      return builder.build();
    }
  }

  /** One of a site's topics that have the same name of their own. */
  record Status(String name, TopicRole role, List<CopyLag> mirrors) {
    String text() {
      return name
          + switch (role) {
            case PRIMARY ->
                mirrors.isEmpty()
                    ? " takes writes here, and has no mirror."
                    : " takes writes here.";
            case STANDBY -> " is a standby. Its source shows how far behind it is.";
            case PARTITIONED -> " is a partitioned copy, which cannot be mirrored.";
            case FENCED -> " is fenced, and takes no writes.";
          }
          + mirrors.stream()
              .map(it -> "\n  It has " + it.name() + ". " + it.text())
              .collect(Collectors.joining());
    }
  }

  @Command(
      description = {
        "Copies a topic, its settings and its groups' progress to a standby, which it creates. Run"
            + " two or more, on different machines of the standby's site.",
        "From its first start, retention keeps whatever has not been copied. Once the standby has"
            + " been promoted, it fences the source, and ends."
      })
  void run(@Parameters(paramLabel = "TOPIC") String topic, @Mixin Sites sites) {
    try (StopSignal signal = new StopSignal();
        Braid from = sites.source();
        Braid to = sites.standby()) {
      Mirror.run(from, to, topic, signal.received());
    }
  }

  @Command(description = "Shows a topic's role at one site, and how far behind its mirrors are.")
  void status(@Parameters(paramLabel = "TOPIC") String topic, @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshotOf(null);
    List<Status> all =
        named(now.topics(null), topic).stream()
            .map(it -> new Status(it.name(), it.role(), CopyLag.of(now, it, CopyKind.MIRROR)))
            .toList();
    cluster.show(
        now,
        named(now.topics(null), topic),
        all,
        all.stream().map(Status::text).collect(Collectors.joining("\n")));
  }

  @Command(
      name = "switch",
      description = {
        "Moves a topic's writes and groups to its standby, and loses nothing. The mirror must be"
            + " running.",
        "If it is cut short, run it again."
      })
  void switchOver(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(
              names = "--wait",
              paramLabel = "TIME",
              defaultValue = "30s",
              description = "How long to wait for the mirror and the workers. Default: 30s")
          Duration wait,
      @Mixin Sites sites) {
    try (Braid from = sites.source();
        Braid to = sites.standby()) {
      sites.done(
          Switchover.run(from.admin(), to.admin(), topic, wait)
                  .map(
                      it ->
                          "Switched " + topic + ", with writes paused for " + it.toMillis() + " ms")
                  .orElse("The standby had been promoted already, and the source is fenced")
              + ". Start its workers and producers at "
              + sites.to
              + ".");
    }
  }

  @Command(
      description =
          "Lets a standby take writes, after its source's site is lost. To reopen a fenced topic,"
              + " give its whole name.")
  void promote(
      @Parameters(paramLabel = "TOPIC") String topic,
      // It is off because a promotion gives up what was not copied. See journal/mirror.md.
      @Option(names = "--force", description = "Although the other site cannot be asked.")
          boolean force,
      @Mixin ClusterOptions cluster) {
    if (!force) {
      throw new IllegalArgumentException(
          "a promotion goes without what was not copied, and does not stop the other site's writes."
              + " If that site answers, use 'braid mirror switch'. If not, stop its clients, and"
              + " give --force");
    }
    cluster.change(
        admin -> {
          TopicInfo chosen =
              named(admin.cluster().topics(), topic).stream()
                  .filter(it -> it.name().equals(topic) || it.role() == TopicRole.STANDBY)
                  .findAny()
                  .orElseThrow(
                      () -> new IllegalArgumentException("this site has no standby of " + topic));
          admin.setRole(chosen, TopicRole.PRIMARY, 0);
        },
        TopicRole.ownName(topic) + " takes writes at this site.");
  }

  @Command(description = "Stops a topic's writes at one site, after its standby has been promoted.")
  void fence(@Parameters(paramLabel = "TOPIC") String topic, @Mixin ClusterOptions cluster) {
    cluster.done(
        cluster.ask(
            admin -> {
              TopicInfo chosen =
                  named(admin.cluster().topics(), topic).reversed().stream()
                      .filter(it -> it.role() != TopicRole.STANDBY)
                      .min(Comparator.comparing(TopicInfo::role))
                      .orElseThrow(
                          () -> new IllegalArgumentException(topic + " is a standby at this site"));
              int tag =
                  chosen.role() == TopicRole.FENCED ? TopicRole.tagOf(chosen.name()) : chosen.id();
              admin.setRole(chosen, TopicRole.FENCED, tag); // If it is, this waits for the logs.
              return topic
                  + " is fenced at this site, as "
                  + TopicRole.FENCED.nameOf(topic, tag)
                  + ".";
            }));
  }

  /** Those with this whole name, or this name of their own. There is at least one. */
  private static List<TopicInfo> named(List<TopicInfo> all, String name) {
    List<TopicInfo> topics =
        all.stream().filter(it -> it.name().equals(name) || it.ownName().equals(name)).toList();
    if (topics.isEmpty()) {
      throw new IllegalArgumentException("there is no topic '" + name + "'");
    }
    return topics;
  }
}
