package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Command.AddOutputs.ForTopic;
import dev.braid.broker.lane.OutputQueues;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Commits workers' outputs together with the progress that they belong to. A slice has one request
 * at a time, which is answered when it is committed. So a full queue stops its group's workers.
 *
 * <p>A sender's progress rises as the command is proposed. Whatever is proposed for that progress,
 * such as a reslice, thus comes after the outputs.
 */
final class OutputIntake {
  /** Every replica holds the queues. A group may have as much of this as is still free. */
  private static final long QUEUED_BYTES = 4 << 20;

  /** A group with nothing queued may add one request below this, whatever the others hold. */
  private static final long MOST_QUEUED_BYTES = 8 << 20;

  /** The same for requests that wait for room. One that does not fit is sent again. */
  private static final long WAITING_BYTES = 16 << 20;

  private record Waiting(SliceSender sender, Request.Outputs request, long bytes) {
    int group() {
      return sender.groupLane.group.firstId();
    }
  }

  /** Bytes, in all and by group. */
  private static final class Tally {
    final Long2LongCounterMap byGroup = new Long2LongCounterMap(0);
    long all;

    void add(int group, long bytes) {
      byGroup.getAndAdd(group, bytes);
      all += bytes;
    }
  }

  private final LeaderContext context;
  private final Consumer<SliceSender> onProgress;

  /** By grant, oldest first. */
  private final Map<Long, Waiting> waiting = new LinkedHashMap<>();

  private final Tally waits = new Tally();
  private final Tally proposed = new Tally();

  OutputIntake(LeaderContext context, Consumer<SliceSender> onProgress) {
    this.context = context;
    this.onProgress = onProgress;
  }

  void onOutputs(SliceSender sender, Request.Outputs request) {
    if (context.node().format().get() < Output.FORMAT || waiting.containsKey(sender.grant)) {
      return;
    }
    for (int topic : request.topics()) {
      Optional<Problem> problem = problemWith(topic);
      if (problem.isPresent()) {
        answer(sender, Reply.OutputsTaken.refused(sender.grant, problem.get()));
        return;
      }
    }
    long bytes = OutputQueues.heapBytes(request.outputs().stream().map(Output::record).toList());
    Waiting arrival = new Waiting(sender, request, bytes);
    long own = waits.byGroup.get(arrival.group());
    if (own == 0 && hasRoomFor(arrival)) {
      propose(arrival);
    } else if (own < context.node().buffers().of(WAITING_BYTES) - waits.all) {
      context.mark("forward.queue_full");
      waiting.put(sender.grant, arrival);
      waits.add(arrival.group(), bytes);
    }
  }

  private Optional<Problem> problemWith(int id) {
    Optional<TopicInfo> topic = context.lanes().catalog().topic(id);
    if (topic.isPresent()) {
      return Output.problemWith(topic.get());
    }
    return Optional.of(
        context.lanes().isDeleted(id)
            ? new Problem(Problem.Code.UNKNOWN_TOPIC, "the topic of an output was deleted")
            : new Problem(Problem.Code.UNAVAILABLE, "this log has yet to hear of topic " + id));
  }

  /** After an entry, which may have made room, or replaced slices. */
  void admitWaiting() {
    if (!waiting.isEmpty()) {
      for (Waiting each : List.copyOf(waiting.values())) {
        if (each.sender.isReplaced() || hasRoomFor(each)) {
          waiting.remove(each.sender.grant);
          waits.add(each.group(), -each.bytes);
          propose(each);
        }
      }
    }
  }

  private boolean hasRoomFor(Waiting arrival) {
    OutputQueues queues = context.lanes().outputs();
    long all = queues.bytes() + proposed.all;
    long own = queues.bytesOf(arrival.group()) + proposed.byGroup.get(arrival.group());
    return (own == 0 ? all < MOST_QUEUED_BYTES : own < QUEUED_BYTES - all)
        && context.replica().availableBytes() > proposed.all + arrival.bytes;
  }

  /** A repeat is proposed too, with nothing in it: its first copy may not be committed yet. */
  private void propose(Waiting arrival) {
    SliceSender sender = arrival.sender;
    Request.Outputs request = arrival.request;
    if (sender.isReplaced() || !couldHaveHandled(sender, request)) {
      return;
    }
    long from = sender.nextOffset();
    var command =
        new Command.AddOutputs(
            sender.groupLane.lane.id(),
            sender.groupLane.group.id(),
            sender.grant,
            sender instanceof ReplaySender replay ? replay.parked().id() : 0,
            from,
            Math.max(from, request.to()),
            byTopic(request.outputs(), from));
    proposed.add(arrival.group(), arrival.bytes);
    int count = request.outputs().size();
    sender.groupLane.proposedOutputs += count;
    context
        .proposals()
        .add(
            command,
            applied -> {
              proposed.add(arrival.group(), -arrival.bytes);
              sender.groupLane.proposedOutputs -= count;
              if (applied == 1) {
                answer(sender, Reply.OutputsTaken.below(sender.grant, request.to()));
              }
            });
    sender.onProgress(request.to(), 0, 0);
    onProgress.accept(sender);
  }

  private static boolean couldHaveHandled(SliceSender sender, Request.Outputs request) {
    if (sender instanceof ReplaySender replay) {
      return request.to() <= replay.parked().letters();
    }
    sender.reports.onStamp(request.held());
    sender.reports.onOffset(request.to());
    return !sender.reports.hasFailed();
  }

  private static List<ForTopic> byTopic(List<Output> outputs, long from) {
    Map<Integer, List<byte[]>> records = new TreeMap<>();
    for (Output output : outputs) {
      if (output.offset() >= from) {
        records.computeIfAbsent(output.topic(), _ -> new ArrayList<>()).add(output.record());
      }
    }
    return records.entrySet().stream().map(it -> new ForTopic(it.getKey(), it.getValue())).toList();
  }

  /**
   * The worker may have connected again, in a format that has no such reply. It is then dropped.
   */
  private static void answer(SliceSender sender, Reply reply) {
    Member member = sender.member();
    if (member != null) {
      member.client().send(reply);
    }
  }
}
