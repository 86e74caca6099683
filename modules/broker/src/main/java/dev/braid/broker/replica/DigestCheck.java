package dev.braid.broker.replica;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.Slice;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicas that have applied the same entries must have the same lanes, so they compare a digest at
 * each checkpoint. A difference stops no node, since any of them may be the one that is right.
 */
final class DigestCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DigestCheck.class);

  private final LogContext node;
  private final ReplicaContext context;

  /** The last of each voter, this one included. */
  private final Map<ReplicaId, LogMessage.Digest> latest = new TreeMap<>();

  DigestCheck(LogContext node, ReplicaContext context) {
    this.node = node;
    this.context = context;
  }

  void onCheckpoint(int segment, Lanes lanes, List<ReplicaId> voters) {
    if (node.format().get() >= LogMessage.Aside.FORMAT) {
      var own =
          new LogMessage.Digest(
              segment, lanes.all().stream().mapToLong(DigestCheck::digestOf).sum());
      latest.keySet().retainAll(voters);
      hear(context.self(), own);
      voters.stream().filter(it -> !it.equals(context.self())).forEach(it -> context.send(it, own));
    }
  }

  /** Of values, since their bytes vary with the format. */
  private static long digestOf(Lane lane) {
    long digest = mix(lane.id(), lane.end());
    for (LaneInfo child : lane.seal().map(Seal::children).orElse(List.of())) {
      digest = mix(digest, child.id());
    }
    for (Cursor cursor : lane.cursors()) {
      digest = mix(digest, cursor.group());
      for (Slice slice : cursor.slices()) {
        digest = mix(mix(digest, slice.range().start()), slice.offset());
      }
    }
    return digest;
  }

  private static long mix(long digest, long value) {
    return Long.rotateLeft(digest * 0x9E3779B97F4A7C15L + value, 31) * 0xBF58476D1CE4E5B9L;
  }

  void hear(ReplicaId from, LogMessage.Digest digest) {
    latest.put(from, digest);
    for (NodeReport.Notice notice : notices().toList()) {
      node.marks().hit("log.replicas_differ");
      LOG.error("{}", notice.text());
    }
  }

  void forget() {
    latest.clear();
  }

  Stream<NodeReport.Notice> notices() {
    LogMessage.Digest own = latest.get(context.self());
    return latest.entrySet().stream()
        .filter(
            it ->
                own != null
                    && it.getValue().segment() == own.segment()
                    && !it.getValue().equals(own))
        .map(
            it ->
                new NodeReport.Notice(
                    true,
                    "nodes %d and %d have different lanes after the same entries of log %d. Keep copies of their folders, and report this bug"
                        .formatted(node.id(), it.getKey().node(), context.log())));
  }
}
