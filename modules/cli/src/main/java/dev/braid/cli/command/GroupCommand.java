package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.view.GroupLag;
import dev.braid.view.ParkedRow;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import dev.braid.view.Units;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "group", description = "Shows, rewinds, unblocks and deletes consumer groups.")
final class GroupCommand {
  static final String STARTS =
      "beginning, end, a time such as 2027-01-31T09:00:00Z, or an age such as 15m.";

  private static final String STUCK_ID = "As 'group describe' shows it.";

  /** A row of {@code group describe}, and the ID of its group. */
  private record Found<T>(int group, T row) {}

  @Command(description = "Lists the groups, of one topic or of all.")
  void list(
      @Parameters(paramLabel = "TOPIC", arity = "0..1") String topic,
      @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshotOf(topic);
    List<GroupLag.Total> groups = GroupLag.totals(now, now.topics(topic));
    cluster.show(now, now.topics(topic), groups, GroupLag.Total.table(groups));
  }

  @Command(description = "Shows a group's lag, workers, stuck messages and parked sub-keys.")
  void describe(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshotOf(topic);
    GroupLag lag = GroupLag.of(now, now.topic(topic), now.group(topic, group));
    cluster.show(now, now.topics(topic), lag, lag.text());
    if (now.lacksReportsOf(now.topic(topic))) {
      System.err.println(
          "braid: there may be more workers and stuck messages: " + Snapshot.UNREPORTED);
    }
  }

  @Command(description = "Makes a group read again, or skip, across all of its lanes.")
  void seek(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Option(names = "--to", required = true, paramLabel = "START", description = STARTS)
          String to,
      @Mixin ClusterOptions cluster) {
    GroupSettings start = Units.parseStart(to);
    Optional<GroupInfo> sought =
        cluster.ask(
            admin -> {
              if (start.ageMillis() > 0) {
                admin.seekGroup(topic, group, Duration.ofMillis(start.ageMillis()));
              } else {
                admin.seekGroup(topic, group, start.startMillis());
              }
              return lookUp(admin, topic, group);
            });
    cluster.done(group + " now reads from " + landing(start, sought) + ".");
  }

  /** Empty if the cluster does not answer, which must not fail a seek that is done. */
  private static Optional<GroupInfo> lookUp(Admin admin, String topic, String group) {
    try {
      ClusterView view = admin.cluster();
      return view.topics().stream()
          .filter(it -> it.name().equals(topic))
          .flatMap(
              its ->
                  view.groups().stream()
                      .filter(it -> it.topic() == its.id() && it.name().equals(group)))
          .findAny();
    } catch (BraidException unanswered) {
      return Optional.empty();
    }
  }

  /** Where a seek was to go, and where it went if that is noticeably earlier. */
  private static String landing(GroupSettings asked, Optional<GroupInfo> sought) {
    Optional<Long> landed = sought.map(it -> Era.timeOfDay(it.settings().startMillis()));
    if (asked.ageMillis() > 0) {
      return landed.map(Units::start).orElse(Units.duration(asked.ageMillis()) + " ago");
    }
    return landed
        .filter(it -> asked.startMillis() - it > NodeReport.MAX_CLOCK_SKEW_MILLIS)
        .filter(it -> it <= System.currentTimeMillis())
        .map(
            it ->
                Units.start(it)
                    + ", so as to skip nothing: a clock has been wrong, or nodes have been down")
        .orElse(
            asked.startMillis() > System.currentTimeMillis()
                ? "the end, unless that time has passed by a node's clock"
                : Units.start(asked.startMillis()));
  }

  @Command(
      description = {
        "Skips a message that the group is stuck on. The group never handles it.",
        "Later messages of its sub-key are delivered without it; to avoid that gap, use"
            + " dead-letter."
      })
  void skip(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Parameters(paramLabel = "ID", description = STUCK_ID) String id,
      @Mixin ClusterOptions cluster) {
    MessageId message = MessageId.parse(id);
    Found<StuckMessage> stuck = stuck(cluster, topic, group, message);
    cluster.change(
        admin -> admin.skipMessage(stuck.row.lane(), stuck.group, message), "Skipped " + id + ".");
  }

  @Command(
      description = {
        "Lets a group go on past its stuck sub-keys, now and later. Nothing is skipped.",
        "Only those sub-keys wait, in order. Otherwise all of a sealed lane's children wait for"
            + " them."
      })
  void pass(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Option(names = "--off", description = "Makes children wait again, even for a passed lane.")
          boolean off,
      @Mixin ClusterOptions cluster) {
    cluster.change(
        admin -> admin.passStuck(topic, group, !off),
        off
            ? group + " now finishes each lane before it reads the children."
            : group + " now goes on past stuck sub-keys. They wait, and nothing is skipped.");
  }

  @Command(
      name = "dead-letter",
      description = {
        "Sends a message that the group is stuck on to its dead-letter topic.",
        "Its sub-key is parked: later messages follow it there, until you release it."
      })
  void deadLetter(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Parameters(paramLabel = "ID", description = STUCK_ID) String id,
      @Mixin ClusterOptions cluster) {
    MessageId message = MessageId.parse(id);
    Found<StuckMessage> stuck = stuck(cluster, topic, group, message);
    cluster.change(
        admin -> admin.deadLetterMessage(stuck.row.lane(), stuck.group, message),
        "Parked the sub-key of " + id + ".");
  }

  @Command(
      description =
          "Replays a parked sub-key's dead letters to the group, and then its live messages.")
  void release(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Parameters(paramLabel = "KEY") String key,
      @Parameters(paramLabel = "SUB-KEY") String subKey,
      @Option(
              names = "--discard",
              paramLabel = "COUNT",
              defaultValue = "0",
              description = "Never replays this many of the oldest.")
          long discard,
      @Mixin ClusterOptions cluster) {
    Found<ParkedRow> parked =
        find(
            cluster,
            topic,
            group,
            "has not parked that sub-key",
            lag ->
                lag.parked().stream()
                    .filter(it -> it.key().equals(key) && it.subKey().equals(subKey)));
    ParkedRow row = parked.row;
    if (row.state() != ParkedSubKey.State.PARKED) {
      throw new IllegalArgumentException("that sub-key has been released already");
    } else if (discard < 0 || discard > row.letters()) {
      throw new IllegalArgumentException("--discard must be from 0 to " + row.letters());
    }
    cluster.change(
        admin ->
            admin.releaseSubKey(row.lane(), parked.group, row.id(), row.firstLetter() + discard),
        "Released. 'group describe' lists the sub-key until its dead letters have been handled.");
  }

  @Command(description = "Gives a group a dead-letter topic, or changes when it is used.")
  void alter(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Option(
              names = "--dead-letter-topic",
              required = true,
              paramLabel = "NAME",
              description = "It must keep messages for ever. If it does not exist, it is created.")
          String deadLetterTopic,
      @Option(
              names = "--attempts",
              paramLabel = "N",
              defaultValue = "0",
              description =
                  "Dead-letters a message on which the handler has thrown PoisonMessageException N"
                      + " times. Default: only 'group dead-letter' does")
          int attempts,
      @Mixin ClusterOptions cluster) {
    cluster.change(
        admin -> admin.setDeadLetters(topic, group, deadLetterTopic, attempts),
        "The dead letters of "
            + group
            + " go to "
            + deadLetterTopic
            + "."
            + (attempts == 0
                ? ""
                : " An attempt counts only if the handler throws PoisonMessageException."));
  }

  @Command(
      description =
          "Limits how long a group may hold back retention. Past that, it is stopped until it is"
              + " sought.")
  void limit(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Option(
              names = "--max-lag",
              required = true,
              paramLabel = "AGE",
              description =
                  "The age of its oldest unread message, such as 3d; or unlimited, as at first.")
          String maxLag,
      @Mixin ClusterOptions cluster) {
    Optional<Duration> limit =
        maxLag.equals("unlimited") ? Optional.empty() : Optional.of(Units.parseDuration(maxLag));
    cluster.change(
        admin -> admin.limitGroup(topic, group, limit),
        "The lag of " + group + " may now be " + maxLag + ".");
  }

  @Command(description = "Deletes a group, so that retention no longer waits for it.")
  void delete(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin DeleteGuard guard,
      @Mixin ClusterOptions cluster) {
    cluster.change(
        admin -> guard.deleteGroup(cluster, admin, topic, group), "Deleted " + group + ".");
  }

  private static Found<StuckMessage> stuck(
      ClusterOptions cluster, String topic, String group, MessageId id) {
    return find(
        cluster,
        topic,
        group,
        "is not stuck on " + id,
        lag -> lag.stuck().stream().filter(it -> it.id().equals(id.toString())));
  }

  private static <T> Found<T> find(
      ClusterOptions cluster,
      String topic,
      String name,
      String otherwise,
      Function<GroupLag, Stream<T>> rows) {
    Snapshot now = cluster.snapshotOf(topic);
    GroupInfo group = now.group(topic, name);
    String absence =
        now.lacksReportsOf(now.topic(topic))
            ? "nothing was done: " + Snapshot.UNREPORTED
            : "group " + name + " " + otherwise;
    return rows.apply(GroupLag.of(now, now.topic(topic), group))
        .map(row -> new Found<>(group.id(), row))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(absence));
  }
}
