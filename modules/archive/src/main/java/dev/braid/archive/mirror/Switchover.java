package dev.braid.archive.mirror;

import dev.braid.archive.names.NameCarrier;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.CopyKind;
import dev.braid.history.Span;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Operation.ExportNames;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A planned switch: it fences the source, waits until the standby has all, and promotes that. If it
 * is cut short at any point, it can be run again. {@code mirror.pml} is the model.
 */
public final class Switchover {
  private static final Logger LOG = LoggerFactory.getLogger(Switchover.class);
  private static final Duration POLL = Duration.ofMillis(50);

  /** Writes are not stopped until the copiers and the workers can catch up in this time. */
  static final Duration CATCH_UP = Duration.ofSeconds(5);

  private final Tracker tracker;
  private final RollbackCheck rollbacks;
  private final GroupInfo copiers;
  private final Duration patience;
  private SiteTopic source;
  private SiteTopic standby;
  private long began = System.nanoTime();

  /** Empty behind the fence, where to give up a search would only keep writes stopped. */
  private OptionalLong searchingSince = OptionalLong.empty();

  private Switchover(Pairing pairing, Duration patience) {
    this.tracker = new Tracker(pairing, System::nanoTime, this::requireTimeToSearch);
    this.rollbacks = new RollbackCheck(pairing);
    this.copiers = pairing.copiers();
    this.patience = patience;
    this.source = pairing.source();
    this.standby = pairing.standby();
  }

  /**
   * Returns for how long it kept both sites from taking writes; or empty, if the standby had been
   * promoted already.
   *
   * @param patience how long it may wait before the fence, and again after it
   */
  public static Optional<Duration> run(Admin from, Admin to, String topic, Duration patience) {
    Pairing pairing = Pairing.find(from, to, topic);
    if (pairing.isFencedByAnother()) {
      throw new IllegalStateException(
          pairing.source().name() + " was fenced by hand, or by a switch to another site");
    } else if (pairing.isPromoted()) {
      pairing.fenceSource();
      return Optional.empty();
    }
    return Optional.of(new Switchover(pairing, patience).run(pairing));
  }

  private Duration run(Pairing pairing) {
    explained("Nothing was changed", () -> await(this::compare));
    if (source.topic().role() == TopicRole.PRIMARY) {
      explained("Nothing was changed", this::rehearse);
    }
    began = System.nanoTime();
    explained(
        "Writes may have stopped at both sites: run this again to finish",
        () -> {
          pairing.fenceSource();
          catchUp();
          follow();
          await(this::copyNumbers);
          standby.admin().setRole(standby.topic(), TopicRole.PRIMARY, 0);
        });
    Duration pause = Duration.ofNanos(System.nanoTime() - began);
    explained(
        "The switch is done, but delete the groups of " + source.name(), this::deleteOldGroups);
    for (GroupInfo group : source.likeMirrors()) {
      if (source.lookalikes().contains(group.id())) {
        LOG.warn(
            "{}. Otherwise delete it from {}", CopyKind.doubtAbout(group.name()), source.name());
      } else if (group.id() != copiers.id()) {
        LOG.warn("group {} stays at the old site, as another mirror's", group.name());
      }
    }
    return pause;
  }

  /**
   * Or a worker that was frozen, and wakes, would handle what the other site does. A lookalike
   * stays, since it may be all that keeps messages for a standby that is down.
   */
  private void deleteOldGroups() {
    source.groups().stream()
        .filter(it -> !source.lookalikes().contains(it.id()))
        .forEach(it -> source.admin().deleteGroup(source.name(), it.name()));
  }

  private static void explained(String consequence, Runnable steps) {
    try {
      steps.run();
    } catch (BraidException | IllegalStateException e) {
      throw new IllegalStateException(e.getMessage() + ". " + consequence);
    }
  }

  private Optional<String> compare() {
    standby = standby.unchanged();
    source = source.refreshed();
    Survey copies = Survey.of(standby);
    Survey originals = Survey.of(source);
    if (!copies.silent().isEmpty() || !originals.silent().isEmpty()) {
      return Optional.of("a log does not answer");
    }
    rollbacks.compare(copies, originals);
    return Optional.empty();
  }

  private void rehearse() {
    for (GroupInfo group : source.groups()) {
      if (!group.isOvertaken()
          && standby
              .group(group.name())
              .filter(it -> it.isOvertaken() && it.followed() == group.id())
              .isPresent()) {
        throw new IllegalStateException(
            "group "
                + group.name()
                + " has been over its limit at the standby, which has dropped messages that it may"
                + " be owed: replace the standby");
      }
    }
    searchingSince = OptionalLong.of(System.nanoTime());
    follow();
    await(this::expiredAtTheStandby);
    searchingSince = OptionalLong.empty();
    List<Span> messages = messagesNow();
    await(() -> unarchivedOf(messages));
    await(
        () -> {
          long start = System.nanoTime();
          catchUp();
          return Optional.of("the mirror, or a group with workers, is too far behind")
              .filter(_ -> System.nanoTime() - start > CATCH_UP.toNanos());
        });
  }

  private Optional<String> expiredAtTheStandby() {
    searchingSince = OptionalLong.of(System.nanoTime());
    return Expired.owedAt(source.refreshed(), standby, copiers, this::requireTimeToSearch)
        .map(
            it ->
                "group "
                    + it.name()
                    + " is owed messages that may have expired at the standby: let it catch up, or"
                    + " replace the standby");
  }

  private void requireTimeToSearch() {
    if (searchingSince.isPresent()
        && System.nanoTime() - searchingSince.getAsLong() > CATCH_UP.toNanos()
        && isOutOfTime()) {
      throw new IllegalStateException(
          "the places of the groups that are behind are still being searched for: let them catch"
              + " up, or give a longer --wait");
    }
  }

  private boolean isOutOfTime() {
    return patience.minusNanos(System.nanoTime() - began).isNegative();
  }

  private void follow() {
    await(() -> Optional.of("a log does not answer").filter(_ -> !tracker.follow(true)));
    source = source.withLookalikes(tracker.lookalikes());
  }

  /**
   * Once the standby has every message, what the source knows of named producers is true of it too.
   * One of its logs merges what all the source's know, and the others get that.
   */
  private Optional<String> copyNumbers() {
    source = source.refreshed();
    standby = standby.unchanged();
    NameCarrier.read(source.admin(), source.topic().id(), ExportNames.END).ifPresent(standby::tell);
    int first = standby.inEachLog(log -> log).getFirst();
    List<byte[]> pages =
        source.inEachLog(log -> numbersIn(source, log)).stream().flatMap(List::stream).toList();
    if (!pages.isEmpty()) {
      List<byte[]> merged = numbersIn(standby, write(first, pages));
      standby.inEachLog(log -> write(log, merged));
    }
    return Optional.empty();
  }

  private static List<byte[]> numbersIn(SiteTopic site, int log) {
    return site.admin().exportNumbers(site.view(), log, site.topic().id()).stream()
        .filter(it -> it.length > 0)
        .toList();
  }

  /** Returns the log. */
  private int write(int log, List<byte[]> pages) {
    pages.forEach(it -> standby.write(List.of(new StandbyWrite.Numbers(Ids.of(0, log), it))));
    return log;
  }

  /**
   * The standby keeps nothing for an archive. What comes later is archived from behind the fence.
   */
  private Optional<String> unarchivedOf(List<Span> messages) {
    source = source.refreshed();
    return behindOn(messages, source.copiers(CopyKind.ARCHIVE)).stream()
        .findFirst()
        .map(
            it ->
                it.name()
                    + " is behind: see that 'braid archive run' is running, or end that archive");
  }

  private List<GroupInfo> behindOn(List<Span> messages, List<GroupInfo> groups) {
    Survey survey = Survey.of(source);
    List<Span> retained = messages.stream().filter(it -> !survey.isRetired(it.lane())).toList();
    return groups.stream()
        .filter(it -> !survey.progressOf(it.id()).ahead(retained).isEmpty())
        .toList();
  }

  private List<Span> messagesNow() {
    AtomicReference<Survey> now = new AtomicReference<>();
    await(
        () -> {
          source = source.refreshed();
          now.set(Survey.of(source));
          return now.get().silent().stream()
              .findFirst()
              .map(it -> "log " + it + " of the source does not answer");
        });
    return now.get().messages();
  }

  /** Until the standby, and each group with workers, has all that the source has now. */
  private void catchUp() {
    List<Span> messages = messagesNow();
    await(
        () -> {
          standby = standby.unchanged();
          return Survey.of(standby).copied().ahead(messages).stream()
              .findFirst()
              .map(it -> "the standby lacks " + it + ": see that 'braid mirror run' is running");
        });
    await(() -> uncheckedOf(messages));
    await(
        () ->
            groupAtWorkOn(messages)
                .map(it -> "group " + it.name() + " is behind or stuck: stop its workers"));
  }

  /** A watermark may be from before a rollback. The copiers' progress goes back with its log. */
  private Optional<String> uncheckedOf(List<Span> messages) {
    source = source.refreshed();
    source.group(copiers.name()).ifPresent(Pairing::requireNotOvertaken);
    Survey copies = Survey.of(standby);
    Survey survey = Survey.of(source);
    RollbackCheck.requireNoneShown(copies, survey);
    return survey.progressOf(copiers.id()).ahead(messages).stream()
        .filter(it -> !survey.isRetired(it.lane()))
        .findFirst()
        .map(it -> "no copier has passed " + it + ": see that 'braid mirror run' is running");
  }

  private Optional<GroupInfo> groupAtWorkOn(List<Span> messages) {
    source = source.refreshed();
    List<GroupInfo> behind = behindOn(messages, source.groups());
    if (behind.isEmpty()) {
      return Optional.empty();
    }
    Set<Integer> atWork =
        source.admin().inspect(source.view()).stream()
            .flatMap(it -> it.workers().stream())
            .map(NodeReport.OfWorker::group)
            .collect(Collectors.toSet());
    return behind.stream().filter(it -> atWork.contains(it.id())).findFirst();
  }

  /** Asks until there is no obstacle, and throws the last if time runs out. */
  private void await(Supplier<Optional<String>> question) {
    for (var obstacle = ask(question); obstacle.isPresent(); obstacle = ask(question)) {
      if (isOutOfTime()) {
        throw new IllegalStateException(obstacle.get());
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static Optional<String> ask(Supplier<Optional<String>> question) {
    try {
      return question.get();
    } catch (BraidException e) {
      if (!StandbyWriter.mayPass(e)) {
        throw e;
      }
      return Optional.of(e.getMessage());
    }
  }
}
