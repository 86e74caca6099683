package dev.braid.broker.intake;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.function.Consumer;

/** Admits a restore's records, which keep their IDs, to a topic that is being restored. */
public final class Imports {
  private final LeaderContext context;
  private final TopicQuotas quotas;

  /** One at a time, so that restores add little to any entry, or to the heap. */
  private boolean importing;

  Imports(LeaderContext context, TopicQuotas quotas) {
    this.context = context;
    this.quotas = quotas;
  }

  public void perform(Operation.ImportRecords request, Consumer<Result> done) {
    Lane lane = context.lanes().get(request.lane());
    Result refusal =
        lane == null ? unavailable("there is no lane " + request.lane()) : refusalOf(lane, request);
    if (refusal != null) {
      done.accept(refusal);
      return;
    }
    importing = true;
    quotas.onAdmitted(lane, bytesOf(request));
    context
        .proposals()
        .hurry(
            new Command.Import(
                lane.id(),
                request.offset(),
                request.records().stream().map(ByteSlice::of).toList()),
            end -> {
              importing = false;
              done.accept(new Result.Messages(new Page(lane.id(), end, end, new byte[0])));
            });
  }

  public void perform(Operation.ImportNumbers request, Consumer<Result> done) {
    Lane lane = context.lanes().get(request.lane());
    if (lane == null || importing) {
      done.accept(unavailable("log " + context.log() + " cannot import into that lane yet"));
    } else if (!isBeingRestored(lane) && lane.role() != TopicRole.STANDBY) {
      done.accept(invalid("lane " + lane.id() + " is not of a standby or a restore"));
    } else if (!request.names().passed().stream().allMatch(Imports::isSound)
        || request.names().dropped().length > NameNotes.FILTER_BYTES) {
      done.accept(invalid("the names are malformed"));
    } else {
      importing = true;
      int topic = lane.info().topic();
      var notes = Optional.of(NameNotes.of(topic, request.names()));
      var learn = new Command.LearnNames(topic, notes, request.names().passed());
      context
          .proposals()
          .hurry(
              learn,
              _ -> {
                importing = false;
                // Its children may have fetched its names already.
                done.accept(
                    lane.isSealed()
                        ? Result.Failed.of(Problem.Code.OVERTAKEN, "a lane has been sealed")
                        : new Result.Written());
              });
    }
  }

  private static boolean isSound(PassedNumber passed) {
    return passed.producer() > 0
        && passed.producer() != WatermarkTable.LAPSE_KEY
        && passed.number() >= 0
        && Range.ALL.start() <= passed.range().start()
        && passed.range().end() <= Range.ALL.end();
  }

  private boolean isBeingRestored(Lane lane) {
    return context
        .lanes()
        .catalog()
        .topic(lane.info().topic())
        .filter(TopicInfo::isBeingRestored)
        .isPresent();
  }

  /** Null if there is none. */
  private Result refusalOf(Lane lane, Operation.ImportRecords request) {
    if (!isBeingRestored(lane)) {
      return invalid("lane " + lane.id() + " is not of a topic that is being restored");
    } else if (context.node().format().get() < Command.Import.FORMAT) {
      return invalid("a restore needs a later format: run 'braid cluster upgrade'");
    }
    for (byte[] record : request.records()) {
      try {
        Records.validate(record);
      } catch (MalformedException e) {
        return invalid(e.getMessage());
      }
      if (!lane.info().range().contains(Records.position(record, 0, record.length))) {
        return invalid("a message does not belong in lane " + lane.id());
      }
    }
    String overQuota = quotas.objection(lane);
    long queued = context.proposals().queuedBytes();
    if (lane.isTopicClosing()) {
      return unavailable(Intake.CLOSING);
    } else if (overQuota != null) {
      return unavailable(overQuota);
    } else if (context.replica().availableBytes() <= queued + bytesOf(request)) {
      return unavailable("the disks of log " + context.log() + " are full");
    }
    return importing ? unavailable("log " + context.log() + " is busy with another import") : null;
  }

  private static int bytesOf(Operation.ImportRecords request) {
    return request.records().stream().mapToInt(it -> it.length).sum();
  }

  static Result invalid(String why) {
    return Result.Failed.of(Problem.Code.INVALID, why);
  }

  static Result unavailable(String why) {
    return Result.Failed.of(Problem.Code.UNAVAILABLE, why);
  }
}
