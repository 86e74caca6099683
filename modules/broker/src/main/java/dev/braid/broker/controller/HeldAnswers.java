package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The answers to commands that are committed, and wait for the logs to adopt them. */
final class HeldAnswers {
  private static final long HOLD_NANOS = Clock.SECOND;

  /**
   * An answer that waits until logs have adopted a change.
   *
   * @param obstacle the answer if it can wait no longer; empty once they have
   */
  private record Held(
      Supplier<Optional<Result>> obstacle, long until, Result result, Consumer<Result> done) {}

  private final Loop loop;
  private final ClusterMetadata metadata;
  private final Adoptions adoptions;
  private final List<Held> held = new ArrayList<>();

  HeldAnswers(Loop loop, ClusterMetadata metadata, Adoptions adoptions) {
    this.loop = loop;
    this.metadata = metadata;
    this.adoptions = adoptions;
  }

  int size() {
    return held.size();
  }

  /** Gives the answer now, or holds it. */
  void answer(Operation operation, Result result, Consumer<Result> done) {
    Held answer = new Held(obstacleTo(operation, result), loop.nanos() + HOLD_NANOS, result, done);
    if (!tryToAnswer(answer)) {
      held.add(answer);
    }
  }

  /** What the operation's answer must wait for, be it of this attempt or of an earlier one. */
  private Supplier<Optional<Result>> obstacleTo(Operation operation, Result result) {
    if (operation instanceof Operation.DeleteTopic
        && (result instanceof Result.Done
            || Result.problemOf(result).code() == Problem.Code.UNKNOWN_TOPIC)) {
      // Even if it found no topic, since an earlier delete may still be waiting for a log.
      long version = metadata.catalogVersion();
      return () -> notEverywhere("deleted", version);
    } else if (!(result instanceof Result.Done)) {
      return Optional::empty;
    } else if (operation instanceof Operation.SetRole set && set.role() == TopicRole.FENCED) {
      long version = metadata.catalogVersion();
      return () -> notEverywhere("fenced", version);
    }
    Optional<ClusterMetadata.Unconfirmed> change = unconfirmed(operation);
    Supplier<Optional<Result>> setting =
        switch (operation) {
          case Operation.PassStuck it -> untilLogsOf(it.topic());
          case Operation.SetDeadLetters it -> untilLogsOf(it.topic());
          case Operation.AlterTopic it -> untilLogsOf(it.topic());
          case Operation.ReleaseKey it -> untilLogsOf(it.topic());
          case Operation.SplitKey it -> {
            Supplier<Optional<Result>> adopted = untilLogsOf(it.topic());
            yield () -> adopted.get().or(() -> AnnouncementDecisions.unmet(metadata, it));
          }
          default -> Optional::empty;
        };
    return () ->
        change
            .flatMap(it -> metadata.unconfirmed(it.topic(), it.group()))
            .map(this::notAdopted)
            .or(setting);
  }

  /** The topic's logs act on the old setting until they have adopted the catalog as it is now. */
  private Supplier<Optional<Result>> untilLogsOf(String topic) {
    int id = metadata.topic(topic).map(TopicInfo::id).orElse(0);
    long version = metadata.catalogVersion();
    return () ->
        adoptions.firstLogBehind(id, version).stream()
            .<Result>mapToObj(
                log ->
                    Result.Failed.of(
                        Problem.Code.UNAVAILABLE,
                        "log "
                            + log
                            + " has yet to adopt the change, and goes by the old setting until it"
                            + " has"))
            .findFirst();
  }

  private Optional<ClusterMetadata.Unconfirmed> unconfirmed(Operation operation) {
    return switch (operation) {
      case Operation.EnsureGroup ensure -> unconfirmedGroup(ensure.topic(), ensure.group());
      case Operation.SeekGroup seek -> unconfirmedGroup(seek.topic(), seek.group());
      case Operation.AlterTopic alter ->
          metadata
              .topic(alter.topic())
              .flatMap(
                  topic -> metadata.unconfirmed(topic.id(), ClusterMetadata.Unconfirmed.RETENTION));
      default -> Optional.empty();
    };
  }

  private Optional<ClusterMetadata.Unconfirmed> unconfirmedGroup(String topic, String name) {
    return metadata
        .topic(topic)
        .flatMap(it -> metadata.group(it.id(), name))
        .flatMap(group -> metadata.unconfirmed(group.topic(), group.id()));
  }

  /** This leader has been deposed, and will hear no more. */
  void releaseAll() {
    held.forEach(it -> it.done.accept(it.obstacle.get().orElse(it.result)));
    held.clear();
  }

  void release() {
    held.removeIf(this::tryToAnswer);
  }

  private boolean tryToAnswer(Held it) {
    Optional<Result> obstacle = it.obstacle.get();
    boolean due = obstacle.isEmpty() || loop.nanos() >= it.until;
    if (due) {
      it.done.accept(obstacle.orElse(it.result));
    }
    return due;
  }

  /** Any log may have a lane of the topic, from a seal that the metadata never heard of. */
  private Optional<Result> notEverywhere(String done, long version) {
    return adoptions.firstLogBehind(version).stream()
        .<Result>mapToObj(
            log ->
                Result.Failed.of(
                    Problem.Code.UNAVAILABLE,
                    "the topic is being "
                        + done
                        + ", but log "
                        + log
                        + " has yet to hear of it, and may acknowledge sends to it until it has"))
        .findFirst();
  }

  private Result notAdopted(ClusterMetadata.Unconfirmed change) {
    OptionalInt log = adoptions.firstLogBehind(change);
    return Result.Failed.of(
        Problem.Code.UNAVAILABLE,
        (log.isPresent() ? "log " + log.getAsInt() : "a log")
            + " has yet to adopt the change, and may not keep messages for it until it has");
  }
}
