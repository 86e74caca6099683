package dev.braid.broker.intake;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.PartitionLanes;
import dev.braid.broker.lane.StandbyLanes;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.Meter;
import dev.braid.broker.load.Meters;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.ToLongBiFunction;

/** Admits writes to a standby or a partitioned copy, meters them, and tells copiers of lanes. */
public final class StandbyIntake {
  private static final long QUEUED_BYTES = 4 << 20;

  /** What a queued write takes beside its records. */
  private static final int WRITE_BYTES = 128;

  private static final int PRODUCERS_PER_PAGE = 8_192;
  private static final int PAGE_BYTES = 512 << 10;

  /** A meter takes a batch for the burst after a stall, so each is spread over so many steps. */
  private static final int SPREAD_STEPS = 20;

  private final LeaderContext context;
  private final TopicQuotas quotas;
  private final NameQuota nameQuota;
  private final WatermarkTable table;
  private final Meters meters;
  private final Runnable onOffered;
  private final Map<Long, ArrayDeque<ByteSlice>> unmetered = new TreeMap<>();
  private long queuedBytes;

  /** What the queued copies will add to the table of watermarks. */
  private long queuedGrowth;

  public StandbyIntake(LeaderContext context, Intake intake, Meters meters, Runnable onOffered) {
    this.context = context;
    this.quotas = intake.quotas;
    this.nameQuota = intake.nameQuota();
    this.table = context.lanes().namedProducers().table();
    this.meters = meters;
    this.onOffered = onOffered;
  }

  /** What a producer is told. A standby may have been promoted, and this log yet to hear of it. */
  static Refusal refusalIn(Lane lane) {
    return switch (lane.role()) {
      case STANDBY -> new Refusal.Busy("the topic is a standby at this site");
      case PARTITIONED ->
          new Refusal.Rejected(new Problem(Problem.Code.INVALID, Partitioning.TAKES_NO_SENDS));
      case PRIMARY, FENCED ->
          new Refusal.Rejected(
              new Problem(Problem.Code.UNKNOWN_TOPIC, "the topic is fenced at this site"));
    };
  }

  public Result answerTo(Operation.OnLog question, ToLongBiFunction<Lane, Cursor> starts) {
    return switch (question) {
      case Operation.ExportNumbers export -> numbers(export, PRODUCERS_PER_PAGE);
      case Operation.ExportNames export -> names(export);
      case Operation.InspectLanes _ ->
          new Result.LaneStates(StandbyLanes.stateOf(context.lanes(), question.topic(), starts));
    };
  }

  private Result names(Operation.ExportNames export) {
    NameNotes notes = context.lanes().namedProducers().notes();
    List<PassedNumber> passed = new ArrayList<>();
    long next = table.addPassed(export.topic(), export.from(), Limits.LIST_ITEMS, passed);
    byte[] dropped = export.from() == 0 ? notes.filterOf(export.topic()) : new byte[0];
    return new Result.Names(notes.toPass(export.topic(), passed, dropped), next);
  }

  private Result numbers(Operation.ExportNumbers export, int producers) {
    long now = context.lanes().clock().uptimeMillis();
    WatermarkTable.Page page =
        table.export(export.topic(), Range.ALL, export.from(), producers, now);
    boolean isStandby = context.lanes().catalog().isStandby(export.topic());
    return page.rows().length > PAGE_BYTES && producers > 1
        ? numbers(export, producers / 2)
        : new Result.Numbers(StandbyLanes.ofNamedProducers(page, isStandby), page.next());
  }

  public void write(Operation.WriteStandby request, Consumer<Result> done) {
    int bytes = request.bytes();
    Optional<Result> refusal = refusalOf(request, bytes);
    if (refusal.isPresent()) {
      done.accept(refusal.get());
      return;
    }
    TopicInfo topic = StandbyLanes.find(context.lanes(), request.topic()).orElseThrow();
    long growth = growthBy(request, topic);
    if (growth > 0
        && !nameQuota.isBelowCeiling(
            heldByOwnerOf(topic, table::mirrorBytesIn), queuedGrowth + growth)) {
      done.accept(
          Imports.unavailable(
              "log " + context.log() + " has no room to follow more of the source's lanes"));
      return;
    }
    long weight = bytes + (long) WRITE_BYTES * request.writes().size();
    queuedBytes += weight;
    queuedGrowth += growth;
    PartitionLanes partitions = PartitionLanes.of(context.lanes(), topic);
    for (StandbyWrite write : request.writes()) {
      if (write instanceof StandbyWrite.Copy copy) {
        quotas.onAdmitted(context.lanes().get(copy.lane()), copy.bytes());
        meterLater(copy, partitions);
      }
    }
    int format = context.node().format().get();
    var writes = request.writes().stream().map(it -> StandbyLanes.keptIn(format, it)).toList();
    Command command = new Command.WriteStandby(request.topic(), writes);
    LongConsumer answer =
        outcome -> {
          queuedBytes -= weight;
          queuedGrowth -= growth;
          done.accept(resultOf(StandbyLanes.Outcome.values()[(int) outcome]));
        };
    if (partitions == null) {
      context.proposals().hurry(command, answer);
    } else { // It brings a sale into every log, and other keys must not wait behind that.
      context.proposals().defer(command, (int) weight, answer);
    }
  }

  private long growthBy(Operation.WriteStandby request, TopicInfo topic) {
    return request.writes().stream()
        .mapToLong(
            it ->
                it instanceof StandbyWrite.Copy copy
                    ? StandbyLanes.growthBy(context.lanes(), topic.id(), copy)
                    : 0)
        .sum();
  }

  /** A mirror chooses its rows' keys and owners, so they count for whoever owns its topic. */
  private long heldByOwnerOf(TopicInfo topic, IntToLongFunction bytesIn) {
    return context.lanes().catalog().topics().stream()
        .filter(
            it ->
                it.owner().equals(topic.owner())
                    && (it.role().takesCopies() || !it.owner().isEmpty()))
        .mapToLong(it -> bytesIn.applyAsLong(it.id()))
        .sum();
  }

  private static Result resultOf(StandbyLanes.Outcome outcome) {
    return switch (outcome) {
      case DONE -> new Result.Written();
      case NOT_WRITABLE -> Result.Failed.of(Problem.Code.OVERTAKEN, "a lane has been sealed");
      case GAP -> Result.Failed.of(Problem.Code.INVALID, StandbyWrite.Copy.AFTER_A_GAP);
      case OTHER_HISTORY -> Imports.invalid(StandbyWrite.Copy.OF_ANOTHER_HISTORY);
      case MISPLACED -> Imports.invalid("a record's partition is in another log");
      case NO_SUCH_STANDBY ->
          Result.Failed.of(Problem.Code.UNKNOWN_TOPIC, "there is no such standby");
    };
  }

  private Optional<Result> refusalOf(Operation.WriteStandby request, int bytes) {
    Optional<TopicInfo> topic = StandbyLanes.find(context.lanes(), request.topic());
    if (topic.isEmpty() && context.lanes().mayCome(request.lane())) {
      return Optional.of(Result.Failed.of(Problem.Code.UNAVAILABLE, "the lane has yet to open"));
    } else if (topic.isEmpty()) {
      return Optional.of(resultOf(StandbyLanes.Outcome.NO_SUCH_STANDBY));
    } else if (context.node().format().get() < Command.Import.FORMAT) {
      return Optional.of(Imports.invalid("a standby needs a later format"));
    } else if (queuedBytes > QUEUED_BYTES) {
      return Optional.of(Imports.unavailable("log " + context.log() + " is overloaded"));
    } else if (bytes > 0 && context.replica().availableBytes() <= queuedBytes + bytes) {
      return Optional.of(Imports.unavailable("the disks of log " + context.log() + " are full"));
    }
    return request.writes().stream()
        .map(it -> refusalOf(it, topic.get()))
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Null if there is none. */
  private Result refusalOf(StandbyWrite write, TopicInfo topic) {
    if (topic.partitioning().isPresent()
        && !(write instanceof StandbyWrite.Copy || write instanceof StandbyWrite.Retired)) {
      return Imports.invalid("a partitioned copy takes only messages");
    }
    return switch (write) {
      case StandbyWrite.Copy copy -> {
        Lane lane = context.lanes().get(copy.lane());
        if (lane == null || lane.info().topic() != topic.id() || lane.isSealed()) {
          yield resultOf(StandbyLanes.Outcome.NOT_WRITABLE);
        } else if (!isSound(copy, lane.info().range())) {
          yield Imports.invalid("a copy is malformed, or does not belong in lane " + lane.id());
        } else if (lane.isTopicClosing()) {
          yield Imports.unavailable(Intake.CLOSING);
        }
        String overQuota = quotas.objection(lane);
        yield overQuota == null ? null : Imports.unavailable(overQuota);
      }
      case StandbyWrite.Handled handled -> {
        Lane lane = context.lanes().get(handled.lane());
        var ranges = handled.slices().stream().map(StandbyWrite.Reached::range).toList();
        if (lane == null) {
          yield resultOf(StandbyLanes.Outcome.NOT_WRITABLE);
        }
        yield lane.info().range().isTiledBy(ranges)
            ? null
            : Imports.invalid("the slices do not cover lane " + lane.id());
      }
      case StandbyWrite.Numbers it ->
          refusalOf(new WatermarkTable.Page(topic.id(), it.rows(), 0), topic);
      case StandbyWrite.Retired _, StandbyWrite.Followed _ -> null;
    };
  }

  private Result refusalOf(WatermarkTable.Page page, TopicInfo topic) {
    boolean isFull = !nameQuota.isBelowCeiling(heldByOwnerOf(topic, table::bytesIn), 0);
    try {
      return table.newsIn(page, owner -> isFull || !nameQuota.isBelowCeiling(owner)).length == 0
          ? null
          : Imports.unavailable("log " + context.log() + " has too many named producers");
    } catch (MalformedException e) {
      return Imports.invalid(e.getMessage());
    }
  }

  private static boolean isSound(StandbyWrite.Copy copy, Range lane) {
    boolean sound =
        copy.source() > 0
            && copy.from() >= 0
            && copy.history().size() <= HistoryStamps.MOST_ROWS
            && copy.from() < copy.to()
            && copy.offsets().size() == copy.records().size()
            && lane.contains(copy.range().start())
            && lane.contains(copy.range().end() - 1);
    long next = copy.from();
    for (int i = 0; sound && i < copy.records().size(); i++) {
      ByteSlice it = copy.records().get(i);
      long offset = copy.offsets().get(i);
      try {
        Records.validate(it.bytes(), it.from(), it.length());
      } catch (MalformedException _) {
        return false;
      }
      sound =
          next <= offset
              && offset < copy.to()
              && copy.range().contains(Records.position(it.bytes(), it.from(), it.length()));
      next = offset + 1;
    }
    return sound;
  }

  /** The partitions are null in a standby. */
  private void meterLater(StandbyWrite.Copy copy, PartitionLanes partitions) {
    boolean wasIdle = unmetered.isEmpty();
    if (partitions == null) {
      unmetered.computeIfAbsent(copy.lane(), _ -> new ArrayDeque<>()).addAll(copy.records());
    } else {
      for (ByteSlice record : copy.records()) {
        Lane lane = partitions.laneOf(record);
        if (lane != null) {
          unmetered.computeIfAbsent(lane.id(), _ -> new ArrayDeque<>()).add(record);
        }
      }
    }
    if (wasIdle && !unmetered.isEmpty()) {
      context.schedule(context.node().loop().untilNext(Meter.STEP_NANOS), this::meter);
    }
  }

  private void meter() {
    unmetered.keySet().removeIf(id -> context.lanes().find(id).map(Lane::isSealed).orElse(true));
    unmetered.forEach(
        (lane, records) -> {
          Meter meter = meters.of(context.lanes().get(lane));
          for (int left = Math.ceilDiv(records.size(), SPREAD_STEPS); left > 0; left--) {
            ByteSlice it = records.remove();
            long position = Records.position(it.bytes(), it.from(), it.length());
            meter.offer(position, it.bytes(), it.from(), it.length(), false);
            meter.onSaved(1);
          }
        });
    unmetered.values().removeIf(ArrayDeque::isEmpty);
    onOffered.run();
    if (!unmetered.isEmpty()) {
      context.schedule(context.node().loop().untilNext(Meter.STEP_NANOS), this::meter);
    }
  }
}
