package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Another voter than the one whose checkpoint a refill copies. It is asked only for files that it
 * has listed, since it may be down, be behind, or have compacted them otherwise.
 */
final class SecondSource {
  final RefillStream stream;
  private final ReplicaContext context;
  private final ReplicaId peer;
  private final ArrayDeque<Segment.Part> listed = new ArrayDeque<>();
  private final Set<Segment.Part> failed = new HashSet<>();

  /** When to ask for its list, which is never once it has answered. */
  private long askAt;

  SecondSource(Download.Flow flow, ReplicaId peer) {
    this.stream = new RefillStream(flow, List.of(peer));
    this.context = flow.context();
    this.peer = peer;
    this.askAt = context.nanos();
  }

  /** It leaves out the last segment, which the peer may have yet to close. */
  void askIfDue(SequencedMap<Segment.Part, Long> lacking) {
    if (context.nanos() >= askAt && !lacking.isEmpty()) {
      askAt = context.nanos() + Download.PATIENCE_NANOS;
      int from = lacking.firstEntry().getKey().segment();
      int end = lacking.lastEntry().getKey().segment();
      if (from < end) {
        context.send(peer, new LogMessage.ListSegments(from, end));
      }
    }
  }

  /** Says whether that was its list. */
  boolean hear(ReplicaId from, LogMessage.Segments list) {
    if (!from.equals(peer) || askAt == Long.MAX_VALUE) {
      return false;
    }
    askAt = Long.MAX_VALUE;
    list.segments().forEach(segment -> listed.addAll(segment.parts()));
    return true;
  }

  /** The next of those files that it has. */
  Optional<Segment.Part> nextOf(Set<Segment.Part> lacking) {
    while (!listed.isEmpty()) {
      Segment.Part next = listed.remove();
      if (lacking.contains(next) && !failed.contains(next)) {
        return Optional.of(next);
      }
    }
    return Optional.empty();
  }

  /** It gets no more files until it has answered again. */
  void onFailed(Segment.Part part) {
    failed.add(part);
    listed.clear();
    askAt = context.nanos() + Download.PATIENCE_NANOS;
  }
}
