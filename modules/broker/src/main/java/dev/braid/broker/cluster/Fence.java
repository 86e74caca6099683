package dev.braid.broker.cluster;

import dev.braid.api.Address;
import dev.braid.log.LogMessage;
import dev.braid.protocol.model.Ids;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Decides which peers this node listens to, so that a reused node ID or address cannot give a log
 * two leaders.
 *
 * <p><b>Clusters.</b> A node learns its cluster's ID from one of its own seeds, and never from any
 * other node that dials it. It ignores every other cluster.
 *
 * <p><b>Disks.</b> Each disk holds an incarnation number, and the controller admits one incarnation
 * for each node ID, each higher than the last. A replica on a newly admitted disk takes no part
 * until the log's other replicas have sent their {@code LogStatus}, which they do only once they
 * have durably fenced the earlier incarnation. So two disks never act as one replica at the same
 * time.
 *
 * <p>The controller's own log may need a disk before it can admit one. So while the controller is
 * silent, a replica of that log promises the incarnation by itself, as a Paxos acceptor would a
 * ballot, and the controller later commits the promise.
 */
public final class Fence {
  private final ClusterMetadata metadata;
  private final List<Address> seeds;
  private long seedsClusterId;
  private long incarnation;
  private long savedFenceVersion;
  private boolean controllerAnswers;

  /** Incarnations that this node has admitted ahead of the controller, by node. */
  private final Map<Integer, MetadataChange.NodeAdmitted> promises = new TreeMap<>();

  private List<MetadataChange.NodeAdmitted> savedPromises = List.of();

  Fence(ClusterMetadata metadata, List<Address> seeds) {
    this.seeds = seeds;
    this.metadata = metadata;
  }

  /**
   * Returns a higher incarnation: a counter, with random low bits so that two disks that choose the
   * same count still differ.
   */
  public static long incarnationAbove(long earlier, RandomGenerator random) {
    return ((earlier >>> 32) + 1) << 32 | Integer.toUnsignedLong(random.nextInt());
  }

  /** 0 until the cluster has been founded, and this node has heard of it. */
  public long clusterId() {
    return metadata.clusterId() != 0 ? metadata.clusterId() : seedsClusterId;
  }

  /** Whether both that cluster ID and this node's are known, and they differ. */
  public boolean isForeign(long clusterId) {
    return clusterId != 0 && clusterId() != 0 && clusterId != clusterId();
  }

  public void onIntroduced(PeerMessage.Introduce sender) {
    if (isSeed(sender.node().address())) {
      onSeedIn(sender.clusterId());
    }
  }

  void onSeedIn(long clusterId) {
    seedsClusterId = seedsClusterId == 0 ? clusterId : seedsClusterId;
  }

  /** This node's incarnation, which is durable. */
  public long incarnation() {
    return incarnation;
  }

  /** This node's incarnation is durable, and so is the fencing of others up to this version. */
  public void onSaved(
      long incarnation, long fenceVersion, List<MetadataChange.NodeAdmitted> promised) {
    savedPromises = promised;
    promised.forEach(it -> promises.putIfAbsent(it.node(), it));
    this.incarnation = incarnation;
    this.savedFenceVersion = fenceVersion;
  }

  public boolean hasUnsavedFence() {
    return savedFenceVersion < metadata.fenceVersion() || !savedPromises.containsAll(promises());
  }

  /** The promised incarnations that the metadata does not yet include. */
  public List<MetadataChange.NodeAdmitted> promises() {
    promises.values().removeIf(promise -> !metadata.isNews(promise));
    return List.copyOf(promises.values());
  }

  /** The only incarnation that may act as that node; or 0 if none has been admitted. */
  public long incarnationOf(int node) {
    long admitted = metadata.incarnationOf(node);
    MetadataChange.NodeAdmitted promise = promises.get(node);
    return promise == null || admitted == 0 ? admitted : Math.max(admitted, promise.incarnation());
  }

  /**
   * While the controller is reachable, only the controller admits disks, since no other node knows
   * whether the previous disk is still alive.
   */
  public void setControllerAnswers(boolean answers) {
    controllerAnswers = answers;
  }

  /** Whether the message is from a new disk that the controller's log may need in order to open. */
  boolean asksForPromise(PeerMessage.Introduce sender, PeerMessage message) {
    return !controllerAnswers
        && message instanceof PeerMessage.OfLog it
        && it.log() == Ids.CONTROLLER_LOG
        && (it.message() instanceof LogMessage.Inquire
            || it.message() instanceof LogMessage.LogStatus)
        && sender.clusterId() == clusterId()
        && sender.incarnation() > incarnationOf(sender.node().id());
  }

  void promise(int node, long incarnation) {
    promises.put(node, new MetadataChange.NodeAdmitted(node, incarnation));
  }

  /** Whether this node may act on a message from a peer that gave this introduction. */
  public boolean accepts(PeerMessage.Introduce sender, PeerMessage message) {
    if (!isSameCluster(sender)) {
      return sender.clusterId() == 0 && isJoining(message);
    }
    if (message instanceof PeerMessage.OfLog it && it.message() instanceof LogMessage.LogStatus) {
      return mayReportStatus(sender, it.log());
    } else if (message instanceof PeerMessage.OfLog it
        && it.message() instanceof LogMessage.Inquire) {
      return isAdmitted(sender) && !hasUnsavedFence();
    }
    return isAdmitted(sender)
        || isJoining(message)
        || message instanceof PeerMessage.Update
        || message instanceof PeerMessage.Fenced;
  }

  /**
   * Only an admitted disk may report its log's status: any other may be a stale copy of a disk that
   * has acknowledged entries.
   */
  private boolean mayReportStatus(PeerMessage.Introduce sender, int log) {
    int node = sender.node().id();
    return isAdmitted(sender)
        && (log == Ids.CONTROLLER_LOG || incarnationOf(node) == metadata.incarnationOf(node))
        // This node's disk may have been rolled back, and lack a fence that the sender has.
        && sender.fenceVersion() <= metadata.fenceVersion();
  }

  /** The founders are seeds, and do not all learn the new cluster's ID at the same moment. */
  private boolean isSameCluster(PeerMessage.Introduce sender) {
    return sender.clusterId() == clusterId()
        || (sender.clusterId() == 0 && isSeed(sender.node().address()));
  }

  boolean isSeed(Address address) {
    return seeds.contains(address);
  }

  /** The controller's founders work together before there is anyone to admit them. */
  public boolean isAdmitted(PeerMessage.Introduce sender) {
    long admitted = incarnationOf(sender.node().id());
    return admitted == 0 || admitted == sender.incarnation();
  }

  private static boolean isJoining(PeerMessage message) {
    return message instanceof PeerMessage.Introduce || message instanceof PeerMessage.Heartbeat;
  }
}
