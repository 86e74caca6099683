package dev.braid.broker.cluster;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.PageRequest;
import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Hot;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.Optional;

/**
 * The messages between nodes. A node sends on connections that it dialled. Any message may be lost.
 */
public sealed interface PeerMessage {
  Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  /** A message for a log's leader. The log's other replicas ignore it. */
  sealed interface ToLeader extends PeerMessage {
    int log();
  }

  /**
   * How busy a log is.
   *
   * @param capacity the rate up to which the log accepts lanes; lower after it has had to shed
   *     lanes
   * @param delayMillis the highest median delay of its sends lately, or 0 if it has had too few
   */
  record Load(int log, double messagesPerSecond, double capacity, int delayMillis) {
    public double headroom() {
      return capacity - messagesPerSecond;
    }
  }

  /**
   * A log has committed the metadata's topics and groups as of this version.
   *
   * @param sealsKnown whether the metadata has heard of all its seals, and so of their children
   * @param drainingTopics those in which a worker may still hold a slice of a group that it has
   *     dropped; empty if it cannot tell yet
   */
  record Adopted(
      int log, long version, boolean sealsKnown, Optional<List<Integer>> drainingTopics) {}

  /**
   * The first message on a connection, and sent again whenever any of it changes. The receiver's
   * {@link Fence} checks all later messages against it.
   *
   * @param fenceVersion the sender has fenced the disks that were replaced up to this version
   */
  @Tag(1)
  record Introduce(NodeInfo node, long clusterId, long incarnation, long fenceVersion)
      implements PeerMessage {}

  /** From one replica of a log to another. */
  @Tag(2)
  @Hot
  record OfLog(int log, long fromGeneration, long toGeneration, LogMessage message)
      implements PeerMessage {}

  /** Asks for an {@link Echo} on the same connection. */
  @Tag(3)
  record Ping() implements PeerMessage {}

  /** Says whether the sender's loop has been late lately. */
  @Tag(4)
  record Echo(boolean stalled) implements PeerMessage {}

  /** What the sender's own wall clock shows. */
  @Tag(9)
  record WallClock(long millis) implements PeerMessage {}

  /**
   * Keeps an idle connection open. The answer does so for the connection in the other direction.
   */
  @Tag(44)
  record KeepAlive(boolean wantsAnswer) implements PeerMessage {}

  /**
   * Sent to the controller, with changes in the logs that the sender leads. Any node answers it
   * with {@link Update}.
   *
   * @param answered whether the controller has lately answered one, which shows a round trip
   * @param stalled the logs whose new replicas on the sender have long made no progress
   */
  @Tag(10)
  record Heartbeat(
      NodeInfo node,
      int newestFormat,
      long incarnation,
      long version,
      boolean answered,
      List<MetadataChange> news,
      List<Integer> stalled,
      List<Load> loads,
      List<Adopted> adopted)
      implements PeerMessage {}

  /**
   * The changes that follow version {@code since}, or else a snapshot of the metadata.
   *
   * @param controller the node that leads the controller's log, as far as the sender knows
   * @param quietest from the controller: the logs with the most headroom
   */
  @Tag(11)
  record Update(
      long clusterId,
      int controller,
      long since,
      List<MetadataChange> changes,
      Optional<ClusterMetadata.Image> image,
      List<Load> quietest)
      implements PeerMessage {
    public static Update from(
        ClusterMetadata metadata, long since, int controller, List<Load> quietest) {
      Optional<List<MetadataChange>> changes =
          metadata.changesSince(Math.min(since, metadata.version()));
      return new Update(
          metadata.clusterId(),
          controller,
          since,
          changes.orElse(List.of()),
          changes.isPresent() ? Optional.empty() : Optional.of(metadata.image()),
          quietest);
    }
  }

  /** Answers the heartbeat of a disk that this later incarnation has replaced. */
  @Tag(77)
  record Fenced(long incarnation) implements PeerMessage {}

  /**
   * Asks a replica of the controller how new a copy of the metadata must be to reflect every
   * command answered so far. The sender's copy is at {@code version}.
   */
  @Tag(17)
  record QuorumRead(long id, long version) implements PeerMessage {}

  /** Answers {@link QuorumRead}. Replies add up only if they agree on the last two fields. */
  @Tag(18)
  record QuorumReply(long id, long version, Members members, long fenceVersion)
      implements PeerMessage {}

  /** From the controller: move this whole lane to that log, for balance. */
  @Tag(12)
  record Rehome(int log, long lane, int toLog) implements ToLeader {}

  /**
   * Asks a log to reserve IDs for children with this total load. A log with no headroom declines a
   * move, but not a split, which cannot wait.
   *
   * @param markBytes the heap that the topic's named producers take in the claimant's log
   */
  @Tag(20)
  record Reserve(
      int log,
      int topic,
      Command.Reserve command,
      Seal.Kind kind,
      double messagesPerSecond,
      long markBytes)
      implements ToLeader {}

  /**
   * Answers {@link Reserve}. Sent again for as long as the reservation is neither opened nor
   * cancelled.
   *
   * @param heat the latest heat of the frozen lanes
   * @param marks the high-water marks of the frozen lanes' named producers
   */
  @Tag(21)
  record Reserved(
      int log,
      Command.Claim claim,
      long reservation,
      Load load,
      Command.Frozen frozen,
      double heat,
      List<Command.MergeMarks> marks)
      implements ToLeader {}

  /** Refuses the {@link Reserve} of a move or a merge, so that it need not time out. */
  @Tag(24)
  record Declined(int log, Command.Claim claim) implements ToLeader {}

  /**
   * A lane that has been quiet for long enough to merge.
   *
   * @param idleFor how long it has been idle, as a multiple of that period
   * @param parked the most sub-keys that any group has parked in it
   */
  record QuietLane(
      LaneInfo lane, double heat, double messagesPerSecond, double idleFor, int parked) {}

  /**
   * To the lanes' home log, which plans their merges. Repeated for as long as the lanes stay quiet.
   */
  @Tag(25)
  record Mergeable(int log, List<QuietLane> lanes) implements ToLeader {}

  /** Opens reserved children. The named producers' high-water marks must be committed first. */
  @Tag(22)
  record Open(int log, int fromLog, Command.Open command, List<Command.MergeMarks> marks)
      implements ToLeader {}

  @Tag(23)
  record Opened(int log, long reservation) implements ToLeader {}

  /** Asks for {@link Finished} once the group has finished this range of the parent. */
  @Tag(30)
  record Await(int log, long parent, int group, Range range, long child) implements ToLeader {}

  /** Answers {@link Await}, with the sub-keys that the group left parked in the parent. */
  @Tag(31)
  record Finished(int log, long parent, int group, long child, List<ParkedSubKey> parked)
      implements ToLeader {}

  /** A slice, and the worker that has it. */
  record Taker(long worker, long grant) {}

  /**
   * Asks a replica to read part of a backlog, and send each of the request's ranges to its taker.
   */
  @Tag(32)
  record ReadFor(long id, GroupInfo group, List<Taker> takers, PageRequest request)
      implements PeerMessage {}

  /** Answers {@link ReadFor}: the offset that it got to, and how much each taker was sent. */
  @Tag(33)
  record WasRead(int log, long lane, int group, long id, long to, List<Integer> bytes)
      implements ToLeader {
    public static final int NOT_SENT = -1;
  }

  /**
   * Asks for {@link Expired} once no message is left in this parent or its ancestors.
   *
   * @param catalogVersion the version of the catalog under which the child has messages to drop
   */
  @Tag(34)
  record Expire(int log, long lane, int fromLog, long catalogVersion) implements ToLeader {}

  @Tag(35)
  record Expired(int log, long lane) implements ToLeader {}

  /** A message sent through a third node, because {@code from} cannot reach {@code to}. */
  @Tag(36)
  record Forward(int from, int to, ToLeader message) implements PeerMessage {}

  /** The messages with which leaders store, read and pass on dead letters. */
  sealed interface OfDeadLetters extends ToLeader {}

  /** Asks for {@link Inherited} once the child has committed its parents' parked sub-keys. */
  @Tag(60)
  record AwaitInherited(int log, long child, int group, long parent) implements OfDeadLetters {}

  @Tag(61)
  record Inherited(int log, long child, int group, long parent) implements OfDeadLetters {}

  /** Appends one sub-key's consecutive dead letters to a lane. Answered only if all are saved. */
  @Tag(62)
  record AppendDeadLetters(
      int log, int fromLog, long call, int topic, long lane, List<byte[]> records)
      implements OfDeadLetters {}

  @Tag(63)
  record ReadDeadLetters(int log, int fromLog, long call, Operation.ReadLane read)
      implements OfDeadLetters {}

  /** Answers {@link AppendDeadLetters} or {@link ReadDeadLetters}. */
  @Tag(64)
  record DeadLettersAnswer(int log, long call, Result result) implements OfDeadLetters {}

  /** The messages on a relay's dedicated connection, which also carries the replies. */
  sealed interface OfRelay extends PeerMessage {}

  /** Requests from the sender's clients, all of one principal. With none, it is a keepalive. */
  @Tag(40)
  record Relayed(String principal, List<Item> requests) implements OfRelay {
    @Hot
    public record Item(long client, boolean lingered, byte[] request) {}
  }

  /** The reply to one relayed request. */
  @Tag(41)
  @Hot
  record RelayedBack(long client, boolean lingered, byte[] reply) implements OfRelay {}

  /**
   * Returns flow-control credit: the weight of a principal's requests handled since the last
   * report.
   */
  @Tag(42)
  record Taken(String principal, int weight) implements OfRelay {}

  /** The rest of this connection is a worker's session, whose rights the sender checks. */
  @Tag(43)
  record Tunnelled(String principal) implements OfRelay {}
}
