package dev.braid.client;

import dev.braid.api.Address;
import dev.braid.api.Admin;
import dev.braid.api.Braid;
import dev.braid.api.MessageId;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import java.util.List;

/**
 * The rest of the admin client, for Braid's own tools. These methods expose lanes, logs and nodes,
 * whose records change between releases, so they are not public API.
 */
public interface ClusterAdmin extends Admin {
  /** Returns a new admin of that client. */
  static ClusterAdmin of(Braid braid) {
    return ((BraidClient) braid).admin();
  }

  /** Nodes, logs, topics, groups and lineage, from the controller. */
  ClusterView cluster();

  /**
   * The same from the first node that answers, which works without the controller but may be
   * behind.
   */
  ClusterView cachedCluster();

  /**
   * What each of the view's nodes is doing now. Those that do not answer within a second are left
   * out.
   */
  List<NodeReport> inspect(ClusterView view);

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
   * @param from the number of the first dead letter to replay; earlier ones are discarded
   */
  void releaseSubKey(long lane, int group, long parked, long from);

  void splitLane(long lane, int ways);

  /** Merges adjacent open lanes, given in range order, after moving them into one log. */
  void mergeLanes(List<Long> lanes);

  /**
   * Reads a page of a lane outside any group. At the lane's end, the page's {@code to} equals its
   * {@code from}.
   */
  Page readLane(long lane, Range range, long offset);

  /** Starts, or calls off, the moving of every replica off a node. */
  void drainNode(int node, boolean draining);

  /**
   * Tells the node at this address that its disk is not an old copy. If that is false, messages can
   * be lost.
   */
  void vouch(Address node, String reason);

  /** Turns on a format version, after which no node can return to a release that lacks it. */
  void raiseFormat(int format);

  /** What the node at this address is doing now, whether or not it is in a cluster. */
  NodeReport inspect(Address node);

  /** Tells the node at this address to found a cluster of this many nodes. */
  void found(Address node, int nodes);
}
