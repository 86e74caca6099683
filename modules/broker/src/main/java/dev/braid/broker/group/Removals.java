package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Skips or dead-letters a delivery's failing message, for an operator or a policy. */
final class Removals {
  private final LeaderContext context;
  private final GroupLane groupLane;
  private final Slices slices;
  private final DeadLetters deadLetters;
  private final Function<MessageId, Optional<FailingMessage>> find;
  private final Consumer<MessageId> forget;

  Removals(
      LeaderContext context,
      GroupLane groupLane,
      Slices slices,
      DeadLetters deadLetters,
      Function<MessageId, Optional<FailingMessage>> find,
      Consumer<MessageId> forget) {
    this.context = context;
    this.groupLane = groupLane;
    this.slices = slices;
    this.deadLetters = deadLetters;
    this.find = find;
    this.forget = forget;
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
                    obstacle -> done.accept(Result.Failed.of(Problem.Code.INVALID, obstacle)),
                    () -> park(sender, failure, "an operator", done)));
  }

  private void withStuck(
      MessageId id, Consumer<Result> done, BiConsumer<SliceSender, Failure> action) {
    FailingMessage message = find.apply(id).orElse(null);
    SliceSender sender = message == null ? null : slices.senderAt(message.position);
    if (sender == null) {
      done.accept(notStuck(id));
    } else if (sender.isReplaced() || sender.amendment != null) {
      done.accept(
          Result.Failed.of(Problem.Code.UNAVAILABLE, "the slice of " + id + " is changing hands"));
    } else {
      action.accept(sender, message.failure);
    }
  }

  void park(SliceSender sender, Failure failure, String who, Consumer<Result> done) {
    var park = new Parking.Park(failure.subKey(), failure.offset(), failure.error());
    passOver(
        sender,
        failure,
        reslice -> groupLane.with(reslice, park),
        "group.parked",
        who + " dead-lettered",
        done);
  }

  /** Takes the slice back first, since a last attempt may be under way, and may succeed. */
  private void passOver(
      SliceSender sender,
      Failure failure,
      Function<Command.Reslice, Command> command,
      String mark,
      String deed,
      Consumer<Result> done) {
    slices.regrant(
        sender,
        reslice -> sender.nextOffset() == failure.offset() ? command.apply(reslice) : reslice,
        () -> {
          if (sender.nextOffset() == failure.offset()) {
            forget.accept(failure.id());
            context.mark(mark);
            groupLane.audit(deed + " " + failure.withoutText());
            done.accept(new Result.Done());
          } else {
            done.accept(notStuck(failure.id()));
          }
        });
  }

  private Result notStuck(MessageId id) {
    return Result.Failed.of(
        Problem.Code.INVALID,
        "the group is not stuck on " + id + " in lane " + groupLane.lane.id());
  }
}
