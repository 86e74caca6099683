package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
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

  private record Read(Operation.ReadLane request, Consumer<Result> done) {}

  private final LeaderContext context;
  private final LeaderCalls<Result> calls;

  /** By log; the first is under way. Each replay has at most one here. */
  private final Map<Integer, ArrayDeque<Read>> reads = new HashMap<>();

  DeadLetterTopics(LeaderContext context) {
    this.context = context;
    this.calls =
        new LeaderCalls<>(context, Result.Failed.of(Problem.Code.UNAVAILABLE, "timed out"));
  }

  /** The lanes that hold a position or once did, oldest first, as far as the metadata knows. */
  List<LaneInfo> lanesOf(int topic, long position) {
    return context.metadata().lineage().lanes().stream()
        .filter(lane -> lane.topic() == topic && lane.range().contains(position))
        .sorted(Comparator.comparingInt(LaneInfo::epoch))
        .toList();
  }

  /** Calls back with {@link Result.Done} once all are acknowledged, or else with a failure. */
  void append(LaneInfo lane, List<byte[]> records, Consumer<Result> done) {
    context
        .node()
        .peers()
        .sendToLeader(
            new PeerMessage.AppendDeadLetters(
                lane.log(),
                context.log(),
                calls.begin(TIMEOUT_NANOS, done),
                lane.topic(),
                lane.id(),
                records));
  }

  /**
   * Each log is sent one read at a time. Its connection would drop most of a burst of answers, and
   * each of those would cost a timeout.
   */
  void read(Operation.ReadLane read, Consumer<Result> done) {
    int log = Ids.logOf(read.lane());
    ArrayDeque<Read> queue = reads.computeIfAbsent(log, _ -> new ArrayDeque<>());
    queue.add(new Read(read, done));
    if (queue.size() == 1) {
      sendRead(log, queue);
    }
  }

  private void sendRead(int log, ArrayDeque<Read> queue) {
    long call =
        calls.begin(
            TIMEOUT_NANOS,
            result -> {
              Read ended = queue.remove();
              if (!queue.isEmpty()) {
                sendRead(log, queue);
              }
              ended.done.accept(result);
            });
    context
        .node()
        .peers()
        .sendToLeader(
            new PeerMessage.ReadDeadLetters(log, context.log(), call, queue.peek().request));
  }

  /** Passes on the answer to one of this leader's calls. */
  void end(long call, Result result) {
    calls.end(call, result);
  }

  /**
   * A parked sub-key is the producer of its dead letters, and their numbers are its sequence
   * numbers. So the lane drops a second copy, and acknowledges the last only after all the others.
   */
  void onAppend(
      int from, PeerMessage.AppendDeadLetters request, BiConsumer<Client, AppendsReader> intake) {
    Runnable done = () -> answer(from, request.fromLog(), request.call(), new Result.Done());
    long producer = Records.producer(request.records().getFirst(), 0);
    long next =
        context.lanes().find(request.lane()).map(lane -> lane.nextSequence(producer)).orElse(0L);
    List<byte[]> records =
        request.records().stream().filter(record -> numberOf(record) >= next).toList();
    if (records.isEmpty()) {
      done.run();
      return;
    }
    long floor = numberOf(records.getFirst());
    Client sender =
        reply -> {
          if (reply instanceof Reply.Acks acks && acks.reaches(numberOf(records.getLast()))) {
            done.run();
          }
        };
    int digest = 0;
    for (byte[] record : records) {
      digest = Records.digest(digest, record, 0, record.length);
      intake.accept(
          sender,
          Request.Appends.of(
                  request.topic(),
                  request.lane(),
                  numberOf(record),
                  floor,
                  digest,
                  context.logMillis(),
                  0,
                  true,
                  record)
              .first());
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
    context.node().peers().send(node, new PeerMessage.DeadLettersAnswer(log, call, result));
  }

  private static long numberOf(byte[] record) {
    return Records.id(record, 0, record.length).counter();
  }
}
