package dev.braid.client;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicChanges;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Looks at and changes a cluster. Each method blocks, and throws {@link BraidException} if it
 * fails. It also throws that at once if its thread is interrupted, and leaves the interrupt set.
 */
public interface Admin extends AutoCloseable {
  /** Nodes, logs, topics, groups and lineage, from the controller. */
  ClusterView cluster();

  /**
   * The same from the first node that answers, which works without the controller but may be
   * behind.
   */
  ClusterView cachedCluster();

  /** The same from one of a view's nodes. */
  ClusterView cachedCluster(ClusterView view, int node);

  /**
   * What each of the view's nodes is doing now. Those that do not answer within a second are left
   * out, as is a node of another cluster that answers in one's place. It throws if the right is
   * denied.
   */
  List<NodeReport> inspect(ClusterView view);

  /**
   * Founds a cluster on empty nodes that are running, and returns once it has a controller. Its
   * first three seeds must all answer. With fewer than three nodes it keeps one copy for ever.
   *
   * @param nodes how many nodes must be up before the first logs are placed
   * @return false if the nodes have a cluster already, which is left as it is
   */
  boolean foundCluster(int nodes);

  void createTopic(String topic, int lanes, TopicSettings settings);

  /**
   * Creates a topic's partitioned copy, named {@code TOPIC.partitions}. From then on the topic
   * keeps whatever {@code braid partitions run} has yet to copy. It needs the cluster to be in
   * format 6.
   */
  void createPartitions(String topic, int partitions, Partitioner by);

  /** Changes the given settings, and leaves the others as they are. */
  void alterTopic(String topic, TopicChanges changes);

  /** Replaces every setting, and so undoes whatever others have changed since they were read. */
  default void alterTopic(String topic, TopicSettings settings) {
    alterTopic(topic, TopicChanges.to(settings));
  }

  /**
   * Once it returns, no later send to the topic is acknowledged. That takes every log's word: with
   * one down it fails as unavailable, and the delete still takes effect in each log as it can.
   */
  void deleteTopic(String topic);

  /**
   * The same, but it is refused if a group has unread messages or parked sub-keys, if there are
   * messages and no group, or if some log does not say. Sends wait while the cluster decides. It
   * needs the cluster to be in format 5.
   */
  void deleteTopicIfRead(String topic);

  /** Creates the group, unless it exists. */
  void ensureGroup(String topic, String group, GroupSettings settings);

  /** The same for a mirror's copiers, whose relaxed group has a name that no other may have. */
  default void ensureCopiers(String topic, String group) {
    ensureRelaxed(topic, group, GroupSettings.BEGINNING);
  }

  /** The same for a relaxed group of any name, as a restore needs. */
  void ensureRelaxed(String topic, String group, long startMillis);

  /** Makes a group read again, or skip, from a start as in {@link GroupSettings}. */
  void seekGroup(String topic, String group, long startMillis);

  /** The same, from an age as in {@link GroupSettings#withAge}. */
  void seekGroup(String topic, String group, Duration age);

  void deleteGroup(String topic, String group);

  /** As {@link #deleteTopicIfRead}, for one group. */
  void deleteGroupIfRead(String topic, String group);

  /**
   * Gives a group a dead-letter topic, for life. It must keep its messages for ever, as one that
   * has to be created does. Calling this again changes only the attempts.
   *
   * @param attempts how often the handler must throw {@link PoisonMessageException} on a message,
   *     or {@link DeadLetterPolicy#MANUAL}
   */
  void setDeadLetters(String topic, String group, String deadLetterTopic, int attempts);

  /**
   * Passes over a message that {@link #inspect} shows a group to be stuck on. It is never handled.
   */
  void skipMessage(long lane, int group, MessageId id);

  /** Sends such a message, and all later ones of its sub-key, to the group's dead-letter topic. */
  void deadLetterMessage(long lane, int group, MessageId id);

  /**
   * Has a parked sub-key's dead letters replayed to the group, ahead of its live messages. Returns
   * before they are.
   *
   * @param parked the ID of a {@link ParkedSubKey} that {@link #inspect} shows in this lane
   * @param from the number of the first dead letter to replay; earlier ones are discarded, unless
   *     they have been handled. It fails if one of those has yet to be stored, or is being replayed
   *     for an earlier release
   */
  void releaseSubKey(long lane, int group, long parked, long from);

  /**
   * Lets retention drop what a group has left unread for longer than {@code maxLag}. If it does,
   * the group's workers stop with an error until it is sought. Empty lifts the limit.
   */
  void limitGroup(String topic, String group, Optional<Duration> maxLag);

  /**
   * Sets whether the group reads a sealed lane's children once only stuck sub-keys are left in it.
   * Those sub-keys wait, in order, and nothing is skipped. It is an exception to parents first.
   */
  void passStuck(String topic, String group, boolean on);

  /**
   * Spreads a key over at least so many lanes of its own, and keeps them from merging until then.
   * It replaces any earlier call for the key, and returns once the key is spread.
   *
   * @param ways 2 to 32
   */
  void splitKey(String topic, String key, int ways, Instant until);

  /** Lets a key that {@link #splitKey} has spread merge again, once it is quiet. */
  void releaseKey(String topic, String key);

  void splitLane(long lane, int ways);

  /** Merges adjacent open lanes, given in range order, after moving them into one log. */
  void mergeLanes(List<Long> lanes);

  /**
   * Reads a page of a lane outside any group. At the lane's end, the page's {@code to} equals its
   * {@code from}.
   */
  Page readLane(long lane, Range range, long offset);

  /** Finds the offsets of two times of day in a lane. It fails as overtaken if that has expired. */
  LaneExtent locateTimes(long lane, long fromMillis, long toMillis);

  /**
   * The time of day at which a lane last saved a copy of a message that was first saved elsewhere;
   * or 0. For a lane of format 4, it is a time by which that format had ended. It fails as
   * overtaken if the lane has expired.
   */
  long dateCopies(long lane);

  /**
   * Reads the next page of a range between two offsets, passing over many that hold nothing of it.
   * Go on from the page's {@code to}. It fails as overtaken if {@code from} has expired.
   */
  Page searchLane(long lane, Range range, long from, long to);

  /**
   * For restores: adds encoded records to a lane of a topic whose name ends in {@link
   * TopicInfo#RESTORING}, if the lane is open and ends at the offset. Returns where it then ends.
   */
  long importRecords(long lane, long offset, List<byte[]> records);

  /** For restores and mirrors: tells a lane's log of named producers' records that it may lack. */
  void importNumbers(long lane, PassedNames names);

  /** Gives such a topic, which must have this ID, the name without that ending. */
  void finishRestore(String topic, int id);

  /**
   * For mirrors: renames a topic for its next role, unless it has been renamed since it was looked
   * up. A fence returns once no log takes a write.
   */
  void setRole(TopicInfo topic, TopicRole role, int tag);

  /** For mirrors: see {@link dev.braid.protocol.wire.Operation.FollowGroup}. */
  void followGroup(String standby, String group, int source, boolean strict, boolean deleted);

  /**
   * For mirrors: commits writes in a lane's log. It asks the view's leader, and only briefly, so
   * try again with a later view.
   */
  void writeStandby(ClusterView view, long lane, String standby, List<StandbyWrite> writes);

  /** What a log has committed of a topic's lanes. It asks as {@link #writeStandby} does. */
  LogState inspectLanes(ClusterView view, int log, int topic);

  /** What a log knows of a topic's named producers, for {@link StandbyWrite.Numbers}; likewise. */
  List<byte[]> exportNumbers(ClusterView view, int log, int topic);

  /**
   * A page of the same, for {@link #importNumbers}: see {@link
   * dev.braid.protocol.wire.Operation.ExportNames}.
   */
  Result.Names exportNames(ClusterView view, int log, int topic, long from);

  /** Starts, or calls off, the moving of every replica off a node. */
  void drainNode(int node, boolean draining);

  /** Says that the old folder which health names at this address has been exported or emptied. */
  void dismissFolder(Address address);

  /**
   * Ends a rolling upgrade: nodes may store and send this format, and none can go back to a release
   * that lacks it. It fails unless every node is running and has it.
   */
  void raiseFormat(int format);

  /**
   * Swears that the disk of the node at this address is not an old copy. A false oath can lose
   * messages.
   */
  void vouch(Address node, String reason);

  /** The same for the node with this ID, and for no other that has taken its last known address. */
  void vouch(int node, String reason);

  @Override
  void close();
}
