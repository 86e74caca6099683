package dev.braid.gateway.kafka;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneOffset;
import dev.braid.protocol.model.PartitionPage;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Answers one consumer's fetches from the logs that this node leads. A fetch reads each log in
 * turn. If none has anything, it waits on them all, holding no memory, and then reads again.
 */
final class Fetches {
  /** After a fetch that reached every end, so that a busy topic is read in batches. */
  private static final long PACE_NANOS = 5 * Clock.MILLISECOND;

  /** After a wait that a log refused. */
  private static final long RETRY_NANOS = 50 * Clock.MILLISECOND;

  /** Idle connections may hold all of a principal's memory, and then one must make room. */
  private static final long STARVED_NANOS = 5 * Clock.SECOND;

  private static final int MOST_WAIT_MILLIS = 30_000;

  private final KafkaConnection connection;
  private final PortThread thread;
  private final Loop loop;
  private final Copies copies;
  private final LeaderCalls leaders;
  private final long reader;

  /** Partitions take turns to be first, or large messages in one could starve the rest. */
  private int turn;

  private long nextAt = Long.MIN_VALUE;

  Fetches(KafkaConnection connection, PortThread thread, Copies copies, LeaderCalls leaders) {
    this.connection = connection;
    this.thread = thread;
    this.loop = thread.host.loop();
    this.copies = copies;
    this.leaders = leaders;
    this.reader = thread.host.random().nextLong();
  }

  CompletableFuture<FetchResponseData> fetch(FetchRequestData request) {
    List<Partition> all = new ArrayList<>();
    long wanted = 0;
    for (var topic : request.topics()) {
      for (var asked : topic.partitions()) {
        all.add(new Partition(topic.topic(), asked.partition(), asked.fetchOffset()));
        wanted += asked.partitionMaxBytes();
      }
    }
    wanted = Math.min(wanted, request.maxBytes());
    int bytes = Math.clamp(wanted, 1, Operation.ReadPartitions.MOST_BYTES);
    long waitNanos = Math.min(request.maxWaitMs(), MOST_WAIT_MILLIS) * Clock.MILLISECOND;
    long now = loop.nanos();
    List<Partition> rotated = new ArrayList<>(all);
    Collections.rotate(rotated, turn++);
    return (now < nextAt ? Steps.pause(connection, loop, nextAt - now) : Steps.done())
        .thenCompose(_ -> copies.locate(rotated, ""))
        .thenCompose(logs -> new Fetch(all, logs, bytes, now + waitNanos).run());
  }

  private final class Fetch {
    private final List<Partition> all;
    private final Collection<List<Partition>> logs;
    private final int bytes;
    private final long deadline;
    private int bytesLeft;
    private int logsLeft;

    Fetch(List<Partition> all, Collection<List<Partition>> logs, int bytes, long deadline) {
      this.all = all;
      this.logs = logs;
      this.bytes = bytes;
      this.deadline = deadline;
    }

    CompletableFuture<FetchResponseData> run() {
      int mostBytes = bytes + Limits.RECORD_BYTES;
      if (!connection.hasRoomFor(mostBytes)) {
        if (loop.nanos() > deadline + STARVED_NANOS) {
          connection.refuse("its principal has had no memory for a fetch for 5 s");
        }
        return Steps.pause(connection, loop, KafkaConnection.MEMORY_POLL_NANOS)
            .thenCompose(_ -> run());
      }
      connection.charge(mostBytes);
      bytesLeft = bytes;
      logsLeft = logs.size();
      return Steps.inTurn(logs, this::read)
          .thenCompose(
              _ -> {
                connection.charge(-mostBytes);
                boolean hasNews = bytesLeft < bytes || !all.stream().allMatch(Partition::isSound);
                return hasNews || loop.nanos() >= deadline
                    ? CompletableFuture.completedFuture(respond())
                    : awaitNews().thenCompose(_ -> run());
              });
    }

    private CompletableFuture<Void> read(List<Partition> log) {
      int share = bytesLeft <= 0 ? 0 : Math.max(1, bytesLeft / logsLeft--);
      return leaders
          .askThisNode(operation(log, share, 0))
          .thenAccept(
              result -> {
                if (result instanceof Result.Partitions(List<PartitionPage> pages)) {
                  for (int i = 0; i < log.size(); i++) {
                    take(log.get(i), pages.get(i));
                  }
                } else {
                  copies.onMisdirected(log, result);
                }
              });
    }

    /** Never {@code OFFSET_OUT_OF_RANGE}: by default, clients then skip to the end in silence. */
    private void take(Partition partition, PartitionPage read) {
      partition.read = read;
      bytesLeft -= read.page().items().length;
      long offset = partition.laneOffset();
      if (offset < read.start() || offset > read.end()) {
        partition.error = Errors.POLICY_VIOLATION;
        connection.report(
            partition.error.name(),
            "offset %d of %s %s. It has %d up to %d: seek to go on"
                .formatted(
                    partition.offset,
                    partition,
                    offset >= 0 && offset < read.start() ? "has expired" : "is not of this copy",
                    partition.shown(read.start()),
                    partition.shown(read.end())));
      }
    }

    private CompletableFuture<Void> awaitNews() {
      long nanos = deadline - loop.nanos();
      int millis = (int) Math.ceilDiv(nanos, Clock.MILLISECOND);
      if (logs.isEmpty()) {
        return Steps.pause(connection, loop, nanos);
      }
      return CompletableFuture.anyOf(
              logs.stream()
                  .map(log -> leaders.askThisNode(operation(log, 0, millis)))
                  .toArray(CompletableFuture<?>[]::new))
          .thenCompose(
              result ->
                  result instanceof Result.Partitions
                      ? Steps.done()
                      : Steps.pause(connection, loop, RETRY_NANOS));
    }

    private Operation.ReadPartitions operation(List<Partition> log, int share, int waitMillis) {
      Partition first = log.getFirst();
      List<LaneOffset> from =
          log.stream().map(it -> new LaneOffset(it.lane(), it.laneOffset())).toList();
      // Two topics in one log must not end each other's waits.
      return new Operation.ReadPartitions(
          first.lane(), first.topicId(), reader + first.topicId(), from, share, waitMillis);
    }

    private FetchResponseData respond() {
      if (all.stream().allMatch(it -> !it.isSound() || it.read.page().to() >= it.read.end())) {
        nextAt = loop.nanos() + PACE_NANOS;
      }
      return new FetchResponseData()
          .setResponses(
              Partition.byTopic(
                  all,
                  this::dataOf,
                  (name, each) -> new FetchableTopicResponse().setTopic(name).setPartitions(each)));
    }

    private PartitionData dataOf(Partition partition) {
      PartitionData data = FetchResponse.partitionResponse(partition.index, partition.error);
      if (!partition.isSound()) {
        return data;
      }
      PartitionPage read = partition.read;
      List<Delivery> messages = read.page().deliveries();
      thread.metrics.messages().increment(messages.size());
      thread.metrics.bytes().increment(read.page().items().length);
      return data.setHighWatermark(partition.shown(read.end()))
          .setLastStableOffset(partition.shown(read.end()))
          .setLogStartOffset(partition.shown(read.start()))
          .setRecords(
              RecordEncoder.encode(messages, partition.shown(0), read.page().items().length));
    }
  }
}
