package dev.braid.broker.group;

import dev.braid.api.ErrorCode;
import dev.braid.api.MessageId;
import dev.braid.broker.group.FailureHistory.Failing;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides what happens to the messages on which one subscription's handlers fail.
 *
 * <p>A message that keeps failing goes to another worker, which tells a bad worker from a bad
 * message. It goes in a slice of its own, so that other sub-keys move on; unless its worker fails
 * everything, in which case the whole slice goes. It is dead-lettered only for attempts that failed
 * between successes of the same worker, and an outage has none of those.
 */
final class FailurePolicy {
  /** After this many attempts a message is stuck, and after each as many it changes workers. */
  private static final int ATTEMPTS_PER_WORKER = 3;

  /** A message whose calls are too slow to reach that many is stuck after this long. */
  private static final long STUCK_NANOS = Clock.SECOND;

  private final LeaderContext leader;
  private final Subscription subscription;
  private final FailureHistory history;
  private final Slices slices;
  private final DeadLetters deadLetters;

  FailurePolicy(
      LeaderContext leader, Subscription subscription, Slices slices, DeadLetters deadLetters) {
    this.leader = leader;
    this.subscription = subscription;
    this.history = subscription.failures();
    this.slices = slices;
    this.deadLetters = deadLetters;
  }

  private List<Failing> failing() {
    return history.current(position -> slices.at(position).head());
  }

  boolean isAnyStuck() {
    return !history.isEmpty() && failing().stream().anyMatch(this::isStuck);
  }

  private boolean isStuck(Failing message) {
    return message.last().attempts() >= ATTEMPTS_PER_WORKER
        || leader.nanos() - message.sinceNanos() > STUCK_NANOS;
  }

  /**
   * The worker has returned a slice. If it did so unasked, with a failing message at its head, that
   * message is isolated now: the worker may have had no room to read past it.
   */
  void onReturn(SliceSender sender, long timedOutBelow) {
    if (timedOutBelow > sender.nextOffset()) {
      history.recordTimeout(
          sender.head(), timedOutBelow, slices.all().stream().map(SliceSender::head).toList());
    } else if (sender.successors().isEmpty() && mayIsolate(sender)) {
      history.at(sender.head()).ifPresent(message -> isolate(sender, message, 0, 0));
    }
  }

  void onFailure(SliceSender sender, Failure failure) {
    sender.onProgress(failure.offset(), failure.offset() + 1, failure.offset() + 1);
    if (sender.nextOffset() != failure.offset() || !isPlausible(sender, failure)) {
      return;
    }
    var _ = failing(); // Forgets those that have been handled.
    Failing message =
        history.record(sender.head(), sender.grant(), sender.worker(), failure, leader.nanos());
    if (sender.isActive() && sender.member() != null) {
      decide(sender, message);
    }
  }

  /** A report may be false, and whatever is parked or skipped for it is committed. */
  private boolean isPlausible(SliceSender sender, Failure failure) {
    SubKey subKey = failure.subKey();
    if (Math.max(subKey.key().length(), subKey.subKey().length()) > Limits.KEY_BYTES) {
      return false;
    }
    return sender instanceof ReplaySender replay
        ? replay.parked().subKey().equals(subKey)
        : failure.offset() < subscription.lane().end()
            && (!subKey.isExact() || sender.range().contains(subKey.position()));
  }

  private void decide(SliceSender sender, Failing message) {
    boolean workerAtFault = sender.member().health() == HandlerHealth.FAILING;
    long other = subscription.members().another(sender.worker(), leader.node().host().random());
    if (!workerAtFault
        && (message.hasFailedOnTwoWorkers() || other == 0)
        && hasUsedItsAttempts(message)
        && deadLetters.obstacleTo(message.last().subKey()).isEmpty()) {
      park(sender, message.last(), "the group's policy", _ -> {});
    } else if (message.attemptsInLastGrant() < ATTEMPTS_PER_WORKER) {
      return;
    } else if (!workerAtFault && mayIsolate(sender)) {
      isolate(sender, message, other, sender.worker());
    } else if (other != 0) {
      leader.mark("group.failure_moved");
      slices.move(sender, other);
    }
  }

  private boolean mayIsolate(SliceSender sender) {
    return sender.range().width() > 1 && slices.isolatedCount() < Slices.MAX_ISOLATED_FAILURES;
  }

  private void isolate(SliceSender sender, Failing message, long worker, long workerOfRest) {
    leader.mark("group.failure_isolated");
    slices.isolate(sender, message.position(), worker, workerOfRest);
  }

  /** The first failure always counts, but is never enough. A timeout proves nothing. */
  private boolean hasUsedItsAttempts(Failing message) {
    int counted = message.countedAttempts();
    return counted > 0
        && !message.last().error().equals(Failure.TIMEOUT)
        && subscription
            .deadLetterPolicy()
            .filter(it -> it.attempts() != DeadLetterPolicy.MANUAL && 1 + counted >= it.attempts())
            .isPresent();
  }

  void skip(MessageId id, Consumer<Result> done) {
    withStuck(
        id,
        done,
        (sender, failure) ->
            passOver(
                sender, failure, sender::skipping, "group.skipped", "an operator skipped", done));
  }

  void deadLetter(MessageId id, Consumer<Result> done) {
    withStuck(
        id,
        done,
        (sender, failure) ->
            deadLetters
                .obstacleTo(failure.subKey())
                .ifPresentOrElse(
                    obstacle -> done.accept(Result.Failed.of(ErrorCode.INVALID, obstacle)),
                    () -> park(sender, failure, "an operator", done)));
  }

  private void withStuck(
      MessageId id, Consumer<Result> done, BiConsumer<SliceSender, Failure> action) {
    Failing message =
        failing().stream().filter(it -> it.last().id().equals(id)).findAny().orElse(null);
    SliceSender sender = message == null ? null : slices.at(message.position());
    if (sender == null) {
      done.accept(notStuck(id));
    } else if (sender.isReplaced() || sender.amendment().isPresent()) {
      done.accept(
          Result.Failed.of(ErrorCode.UNAVAILABLE, "the slice of " + id + " is changing hands"));
    } else {
      action.accept(sender, message.last());
    }
  }

  private void park(SliceSender sender, Failure failure, String who, Consumer<Result> done) {
    var park = new Parking.Park(failure.subKey(), failure.offset(), failure.error());
    passOver(
        sender,
        failure,
        reslice -> subscription.withParking(reslice, park),
        "group.parked",
        who + " dead-lettered",
        done);
  }

  /** Takes the slice back first, since a last attempt may be under way, and may succeed. */
  private void passOver(
      SliceSender sender,
      Failure failure,
      Function<Command.Reslice, Command> command,
      String counter,
      String action,
      Consumer<Result> done) {
    slices.regrant(
        sender,
        reslice -> sender.nextOffset() == failure.offset() ? command.apply(reslice) : reslice,
        () -> {
          if (sender.nextOffset() == failure.offset()) {
            history.forget(failure.id());
            leader.mark(counter);
            subscription.audit(action + " " + failure);
            done.accept(new Result.Done());
          } else {
            done.accept(notStuck(failure.id()));
          }
        });
  }

  private Result notStuck(MessageId id) {
    return Result.Failed.of(
        ErrorCode.INVALID,
        "the group is not stuck on " + id + " in lane " + subscription.lane().id());
  }

  List<NodeReport.OfStuck> report() {
    return failing().stream().filter(this::isStuck).map(this::report).toList();
  }

  private NodeReport.OfStuck report(Failing message) {
    Failure last = message.last();
    return new NodeReport.OfStuck(
        new Failure(
            last.offset(),
            last.id(),
            last.subKey(),
            last.attempts(),
            message.countedAttempts(),
            last.error()),
        message.isReplay(),
        slices.at(message.position()).worker(),
        (leader.nanos() - message.sinceNanos()) / Clock.MILLISECOND);
  }
}
