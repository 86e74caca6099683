package dev.braid.cli.command;

import static dev.braid.protocol.wire.Operation.DeleteTopic.UNREAD;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.TopicRow;
import dev.braid.view.Units;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/**
 * Refuses to delete a topic or a group that has unread messages, or may have. The cluster decides
 * that, as part of the delete. Reports are looked at first, since they can say how much is unread.
 */
final class DeleteGuard {
  private record Objection(boolean certain, String text) {
    static Stream<Objection> unknown(String why) {
      return Stream.of(new Objection(false, UNREAD + why));
    }

    static Stream<Objection> unread(String text) {
      return Stream.of(new Objection(true, text));
    }
  }

  // This deletes what nobody has handled, so it is off. Turn it on once those messages are known
  // not to matter. See journal/command-line-defaults.md.
  @Option(names = "--force", description = "Even if it has unread messages, or may have.")
  boolean force;

  void deleteTopic(ClusterOptions cluster, Admin admin, String topic) {
    if (force) {
      admin.deleteTopic(topic);
    } else {
      check(cluster, admin, topic, "topic " + topic, DeleteGuard::ofTopic);
      delete("topic " + topic, () -> admin.deleteTopicIfRead(topic));
    }
  }

  void deleteGroup(ClusterOptions cluster, Admin admin, String topic, String group) {
    if (force) {
      admin.deleteGroup(topic, group);
      return;
    }
    check(
        cluster,
        admin,
        topic,
        "group " + group,
        (now, found) ->
            now.groupsOf(found)
                .filter(it -> it.name().equals(group))
                .flatMap(it -> ofGroup(now, found, it)));
    delete("group " + group, () -> admin.deleteGroupIfRead(topic, group));
  }

  private static void delete(String what, Runnable ifRead) {
    try {
      ifRead.run();
    } catch (BraidException e) {
      if (e.code() == Problem.Code.UNSUPPORTED_VERSION) {
        throw refusal(
            what,
            "a message could arrive as it is deleted, until 'braid cluster upgrade' has been run."
                + " None is unread now");
      }
      throw e.getMessage().startsWith(UNREAD) ? refusal(what, e.getMessage()) : e;
    }
  }

  private static RuntimeException refusal(String what, String why) {
    return new IllegalStateException(
        "%s was not deleted, because %s. --force deletes it all the same".formatted(what, why));
  }

  private interface Judge extends BiFunction<Snapshot, TopicInfo, Stream<Objection>> {}

  /** A lane or a group that was made a moment ago is not yet in its leader's report. */
  private static void check(
      ClusterOptions cluster, Admin admin, String topic, String what, Judge judge) {
    Snapshot now =
        cluster.snapshot(
            admin, it -> objectionIn(it, topic, judge).map(Objection::certain).orElse(true));
    Optional<Objection> objection = objectionIn(now, topic, judge);
    if (objection.isPresent()) {
      throw refusal(what, objection.get().text);
    }
  }

  /** It has none to what does not exist: the controller answers for that. */
  private static Optional<Objection> objectionIn(Snapshot now, String topic, Judge judge) {
    Stream<Objection> objections =
        now.isStale()
            ? Objection.unknown("the controller does not answer")
            : now.topics(null).stream()
                .filter(it -> it.name().equals(topic))
                .flatMap(it -> judge.apply(now, it));
    return objections.max(Comparator.comparing(Objection::certain));
  }

  private static Stream<Objection> ofTopic(Snapshot now, TopicInfo topic) {
    TopicRow row = TopicRow.of(now, topic);
    if (!row.groups().isEmpty()) {
      return now.groupsOf(topic).flatMap(group -> ofGroup(now, topic, group));
    } else if (row.messages() > 0) {
      return Objection.unread("no group has read its " + Units.count(row.messages(), "message"));
    }
    return row.partial() ? Objection.unknown(Snapshot.UNREPORTED) : Stream.empty();
  }

  private static Stream<Objection> ofGroup(Snapshot now, TopicInfo topic, GroupInfo group) {
    GroupLag lag = GroupLag.of(now, topic, group);
    String has = "group " + group.name() + " has ";
    if (lag.group().lagMessages() > 0) {
      return Objection.unread(has + Units.count(lag.group().lagMessages(), "unread message"));
    } else if (!lag.parked().isEmpty()) {
      return Objection.unread(has + Units.count(lag.parked().size(), "parked sub-key"));
    } else if (group.isOvertaken()) {
      return Objection.unread(has + "been overtaken by retention, with messages unread");
    } else if (lag.group().lagSeconds() > 0) { // In a sliced lane, the count is only an estimate.
      return Objection.unknown(has + "not reached the end of every lane");
    }
    return lag.group().unansweredLanes() > 0
        ? Objection.unknown(Snapshot.UNREPORTED)
        : Stream.empty();
  }
}
