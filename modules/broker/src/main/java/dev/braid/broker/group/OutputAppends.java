package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.OutputsMessage;
import dev.braid.broker.cluster.OutputsMessage.ForLane;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AcksReader;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Stores another log's outputs in this log's lanes, as a named producer's appends. So they are
 * metered like any other, and their watermarks follow the topic's splits and merges.
 */
final class OutputAppends {
  /** Short of the longest, as a gateway's session is: a number never has a second content. */
  private static final long MEMORY_MILLIS = Numbering.MAX_MEMORY_MILLIS - 1;

  private final LeaderContext context;
  private long nextSequence;

  OutputAppends(LeaderContext context) {
    this.context = context;
  }

  void onAppend(int from, OutputsMessage.Append request, BiConsumer<Client, AppendsReader> intake) {
    Attempt attempt = new Attempt(from, request);
    for (ForLane part : request.lanes()) {
      if (!context.lanes().find(part.lane()).filter(Lane::isSealed).isPresent()) {
        add(attempt, part);
      }
    }
    if (attempt.awaited.isEmpty()) {
      attempt.answer();
    }
    for (AppendsWriter frame : attempt.takeFrames()) {
      intake.accept(attempt, frame.finishRequest().first());
    }
  }

  /** Those that are not stored yet. Each is saved only after the one before it. */
  private void add(Attempt attempt, ForLane part) {
    OutputsMessage.Append request = attempt.request;
    long first = nextSequence;
    long after = Numbering.NONE;
    long stamp = context.logMillis();
    for (byte[] record : part.records()) {
      if (!isStored(request.topic(), record)) {
        var numbering =
            new Numbering(request.owner(), request.floor(), after, part.range(), MEMORY_MILLIS);
        attempt
            .frameFor(record)
            .add(
                part.lane(),
                nextSequence++,
                first,
                0,
                stamp,
                0,
                false,
                0,
                numbering,
                record,
                0,
                record.length);
        after = Records.counter(record, 0, record.length);
      }
    }
    if (nextSequence - first < part.records().size()) {
      context.mark("forward.duplicate");
    }
    if (nextSequence > first) {
      attempt.awaited.put(part.lane(), nextSequence - 1);
    }
  }

  private boolean isStored(int topic, byte[] record) {
    return context.lanes().namedProducers().covers(topic, record);
  }

  /** The intake's replies only say when to look. The answer rests on committed watermarks alone. */
  private final class Attempt implements Client {
    private final int from;
    private final OutputsMessage.Append request;

    /** By lane, the sequence number of its last append. */
    private final Map<Long, Long> awaited = new HashMap<>();

    private List<AppendsWriter> frames = new ArrayList<>();
    private String reason = "";

    Attempt(int from, OutputsMessage.Append request) {
      this.from = from;
      this.request = request;
    }

    AppendsWriter frameFor(byte[] record) {
      if (frames.isEmpty() || !frames.getLast().hasRoomFor(record.length)) {
        frames.add(new AppendsWriter(request.topic()));
      }
      return frames.getLast();
    }

    List<AppendsWriter> takeFrames() {
      List<AppendsWriter> taken = frames;
      frames = List.of();
      return taken;
    }

    @Override
    public void send(Reply reply) {
      if (awaited.isEmpty()) {
        return;
      } else if (reply instanceof Reply.Acks acks) {
        for (AcksReader row = acks.reader(); row.next(); ) {
          awaited.remove(row.lane(), row.sequence());
        }
      } else if (reply instanceof Reply.Refused refused && awaited.remove(refused.lane()) != null) {
        reason = describe(refused.refusal());
      }
      if (awaited.isEmpty()) {
        answer();
      }
    }

    private void answer() {
      List<Long> stored =
          request.lanes().stream()
              .filter(it -> it.records().stream().allMatch(each -> isStored(request.topic(), each)))
              .map(ForLane::lane)
              .toList();
      List<LaneInfo> successors =
          request.lanes().stream()
              .flatMap(it -> context.lanes().find(it.lane()).flatMap(Lane::seal).stream())
              .flatMap(seal -> seal.children().stream())
              .distinct()
              .toList();
      var answer =
          new OutputsMessage.Answer(
              request.call(), context.node().id(), stored, successors, reason);
      context.node().peers().send(from, new PeerMessage.OfOutputs(request.fromLog(), answer));
    }
  }

  private String describe(Refusal refusal) {
    return switch (refusal) {
      case Refusal.Busy it -> it.reason();
      case Refusal.Rejected it -> it.problem().message();
      default -> "the lanes or the leader of log " + context.log() + " are changing";
    };
  }
}
