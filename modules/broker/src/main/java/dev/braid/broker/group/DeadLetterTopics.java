package dev.braid.broker.group;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryBudget;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Appends to and reads dead-letter topics, through the leaders of their lanes. It is both ends of
 * that exchange, for one term.
 */
final class DeadLetterTopics {
  private static final long TIMEOUT_NANOS = 2 * Clock.SECOND;

  private final LeaderContext leader;
  private final Map<Long, Consumer<Result>> calls = new HashMap<>();

  DeadLetterTopics(LeaderContext leader) {
    this.leader = leader;
  }

  /** The lanes that hold a sub-key's dead letters or once did, oldest first, as far as is known. */
  List<LaneInfo> lanesOf(Subscription subscription, ParkedSubKey parked) {
    int topic = subscription.deadLetterPolicy().map(DeadLetterPolicy::topic).orElse(0);
    long position = parked.subKey().position();
    return leader.metadata().lineage().lanes().stream()
        .filter(lane -> lane.topic() == topic && lane.range().contains(position))
        .sorted(Comparator.comparingInt(LaneInfo::epoch))
        .toList();
  }

  /** Calls back with {@link Result.Done} once all are acknowledged, or else with a failure. */
  void append(LaneInfo lane, List<byte[]> records, Consumer<Result> done) {
    leader
        .node()
        .peers()
        .sendToLeader(
            new PeerMessage.AppendDeadLetters(
                lane.log(), leader.log(), begin(done), lane.topic(), lane.id(), records));
  }

  void read(Operation.ReadLane read, Consumer<Result> done) {
    leader
        .node()
        .peers()
        .sendToLeader(
            new PeerMessage.ReadDeadLetters(
                Ids.logOf(read.lane()), leader.log(), begin(done), read));
  }

  /** A random ID, since an answer may come for a call of an earlier term. */
  private long begin(Consumer<Result> done) {
    long call = leader.node().host().random().nextLong();
    calls.put(call, done);
    leader.schedule(
        TIMEOUT_NANOS, () -> end(call, Result.Failed.of(ErrorCode.UNAVAILABLE, "timed out")));
    return call;
  }

  /** Passes on the answer to one of this leader's calls. */
  void end(long call, Result result) {
    Consumer<Result> done = calls.remove(call);
    if (done != null) {
      done.accept(result);
    }
  }

  /**
   * A parked sub-key is the producer of its dead letters, and their numbers are its sequence
   * numbers. So the lane drops a second copy, and acknowledges the last only after all the others.
   */
  void onAppend(
      int from,
      PeerMessage.AppendDeadLetters request,
      BiConsumer<ReplyTarget, Request.Append> intake) {
    Runnable done = () -> answer(from, request.fromLog(), request.call(), new Result.Done());
    long producer = Records.producer(request.records().getFirst(), 0);
    long next =
        leader.lanes().find(request.lane()).map(lane -> lane.nextSequence(producer)).orElse(0L);
    List<byte[]> records =
        request.records().stream().filter(record -> numberOf(record) >= next).toList();
    if (records.isEmpty()) {
      done.run();
      return;
    }
    long floor = numberOf(records.getFirst());
    ReplyTarget sender =
        ReplyTarget.of(
            leader.node().memoryOf(MemoryBudget.ANONYMOUS),
            reply -> {
              if (reply instanceof Reply.Saved saved
                  && saved.sequence() >= numberOf(records.getLast())) {
                done.run();
              }
            });
    int digest = 0;
    for (byte[] record : records) {
      digest = Records.digest(digest, record, 0, record.length);
      intake.accept(
          sender,
          new Request.Append(
              request.topic(),
              request.lane(),
              numberOf(record),
              floor,
              digest,
              leader.logMillis(),
              0,
              true,
              record));
    }
  }

  void onRead(
      int from,
      PeerMessage.ReadDeadLetters request,
      BiConsumer<Operation.ReadLane, Consumer<Result>> reader) {
    reader.accept(
        request.read(), result -> answer(from, request.fromLog(), request.call(), result));
  }

  private void answer(int node, int log, long call, Result result) {
    leader.node().peers().send(node, new PeerMessage.DeadLettersAnswer(log, call, result));
  }

  private static long numberOf(byte[] record) {
    return Records.id(record, 0, record.length).counter();
  }
}
