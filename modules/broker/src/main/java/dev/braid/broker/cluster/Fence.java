package dev.braid.broker.cluster;

import dev.braid.log.LogMessage;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Decides which peers this node listens to, so that a reused node ID or address cannot give a log
 * two leaders.
 *
 * <p><b>Clusters.</b> A node learns its cluster's ID from one of its own seeds, and never from any
 * other node that dials it. It ignores every other cluster. A restore that is declared makes
 * another cluster: see {@link RestoredIds}.
 *
 * <p><b>Disks.</b> Each disk holds an incarnation number, and the controller admits one incarnation
 * for each node ID, each higher than the last. A replica on a newly admitted disk takes no part
 * until the log's other replicas have testified, and they testify only once they have durably
 * fenced the earlier incarnation. So two disks never act as one replica at the same time.
 *
 * <p><b>Strangers.</b> A disk that is not admitted, and whose directory has a term that this node's
 * {@link History} lacks, is either ahead of this node, or was missed when the cluster was restored
 * from a backup. It is ignored until this node has caught up. The controller tells it which. Even
 * an admitted disk is kept from the logs if its history is known to be another.
 *
 * <p>The controller's own log may need a disk before it can admit one. So while the controller is
 * silent, a replica of that log promises the incarnation by itself, as a Paxos acceptor would a
 * ballot, and the controller later commits the promise.
 */
public final class Fence {
  private final ClusterMetadata metadata;
  private final List<Address> seeds;

  /** The first that this node learnt: from its folder, a seed or its own founding. */
  private long firstClusterId;

  private long incarnation;

  /** The last under which this disk was admitted, before it took another; or 0. */
  private long formerIncarnation;

  private long savedFenceVersion;
  private boolean controllerAnswers;
  private boolean controllerLost;
  private boolean withholds;

  /** The last node of any cluster that dialled this one before it knew its own; or null. */
  private NodeInfo memberThatDialled;

  /** Incarnations that this node has admitted ahead of the controller, by node. */
  private final Map<Integer, Change.NodeAdmitted> promises = new TreeMap<>();

  private List<Change.NodeAdmitted> savedPromises = List.of();

  /** How each of the controller's voters last introduced itself, by node. */
  private final Map<Integer, PeerMessage.Introduce> votersMet = new TreeMap<>();

  /** The last node that was a stranger when it introduced itself; or null. */
  private PeerMessage.Introduce stranger;

  Fence(ClusterMetadata metadata, List<Address> seeds) {
    this.seeds = seeds;
    this.metadata = metadata;
    metadata.takeRestoredIdFrom(() -> firstClusterId);
  }

  /** A counter, and random bits that keep apart the disks that draw the same count. */
  public static long incarnationAbove(long earlier, RandomGenerator random) {
    return ((earlier >>> 32) + 1) << 32 | Integer.toUnsignedLong(random.nextInt());
  }

  /** 0 until the cluster has been founded, and this node has heard of it. */
  public long clusterId() {
    return metadata.clusterId() != 0 ? metadata.clusterId() : firstClusterId;
  }

  /** Whether both that cluster ID and this node's are known, and they differ. */
  public boolean isForeign(long clusterId) {
    return clusterId != 0 && clusterId() != 0 && clusterId != clusterId();
  }

  PeerMessage.Introduce introduce(NodeInfo self, long heapBytes) {
    long former = formerIncarnation == metadata.incarnationOf(self.id()) ? formerIncarnation : 0;
    return new PeerMessage.Introduce(
        self,
        clusterId(),
        incarnation,
        former,
        metadata.fenceVersion(),
        withholds ? History.Point.START : metadata.point(),
        heapBytes);
  }

  /**
   * An empty disk may have copied a term that the controller's other voters lack. It would be a
   * stranger to them, and they cannot reopen without it. So until a controller answers, it acts as
   * if it had copied nothing.
   */
  public void withholdIfAStrangerToAll(int self, BooleanSupplier empty) {
    if (!controllerLost || !empty.getAsBoolean()) {
      return;
    }
    List<Integer> voters = controllersVoters();
    withholds |=
        incarnation != metadata.incarnationOf(self)
            && voters.contains(self)
            && voters.size() > 1
            && voters.stream()
                .filter(it -> it != self)
                .map(votersMet::get)
                .allMatch(it -> it != null && isATermBehind(it.point()));
  }

  private boolean isATermBehind(History.Point point) {
    return point.version() > 0
        && metadata.hasPassed(point)
        && metadata.history().hasTermAfter(point.version());
  }

  /** Whether this node must pass its copy of the metadata to no other. */
  public boolean withholds() {
    return withholds;
  }

  /**
   * Whether this node must introduce itself again. It may have gone back to another history; and
   * the controller's restart may have begun one, which a peer does not share.
   */
  boolean isOutdated(PeerMessage.Introduce own) {
    return own.clusterId() != clusterId()
        || own.incarnation() != incarnation
        || own.fenceVersion() != metadata.fenceVersion()
        || (withholds
            ? own.point().version() > 0
            : own.point().version() < metadata.lastChanges().restarted())
        || metadata.lacks(own.point());
  }

  public void onIntroduced(PeerMessage.Introduce sender) {
    if (isSeed(sender.node().address())) {
      onSeedIn(sender.clusterId());
    }
    if (sender.clusterId() == clusterId()) {
      if (isStranger(sender) || (stranger != null && stranger.node().id() == sender.node().id())) {
        stranger = sender;
      }
      votersMet.put(sender.node().id(), sender);
      votersMet.keySet().retainAll(controllersVoters());
    } else if (clusterId() == 0) {
      memberThatDialled = sender.node();
    }
  }

  /** Such a node shows that this one has lost its disk, and is not new. */
  public Optional<NodeInfo> memberThatDialled() {
    return Optional.ofNullable(memberThatDialled);
  }

  void onSeedIn(long clusterId) {
    keepClusterId(clusterId);
  }

  /** Does nothing if this node knows its cluster already. */
  public void keepClusterId(long clusterId) {
    firstClusterId = firstClusterId == 0 ? clusterId : firstClusterId;
  }

  /** This node's. It is on disk. */
  public long incarnation() {
    return incarnation;
  }

  /** This node's incarnation is durable, and so is the fencing of others up to this version. */
  public void onSaved(long incarnation, long fenceVersion, List<Change.NodeAdmitted> promised) {
    savedPromises = promised;
    promised.forEach(it -> promises.putIfAbsent(it.node(), it));
    this.incarnation = incarnation;
    this.savedFenceVersion = fenceVersion;
  }

  public long formerIncarnation() {
    return formerIncarnation;
  }

  public void setFormerIncarnation(long former) {
    formerIncarnation = former;
  }

  public boolean hasUnsavedFence() {
    return savedFenceVersion < metadata.fenceVersion() || !savedPromises.containsAll(promises());
  }

  /** Those that the metadata has yet to catch up with. */
  public List<Change.NodeAdmitted> promises() {
    promises.values().removeIf(promise -> !metadata.isNews(promise));
    return List.copyOf(promises.values());
  }

  /** The only incarnation that may act as that node; or 0 if none has been admitted. */
  public long incarnationOf(int node) {
    long admitted = metadata.incarnationOf(node);
    Change.NodeAdmitted promise = promises.get(node);
    return promise == null || admitted == 0 ? admitted : Math.max(admitted, promise.incarnation());
  }

  /** While it does, it alone admits disks: only it knows whether the last one is still alive. */
  public void setControllerAnswers(boolean answers) {
    controllerAnswers = answers;
    withholds &= !answers;
    stranger = answers ? null : stranger;
  }

  public boolean controllerAnswers() {
    return controllerAnswers;
  }

  /** While it is, a stranger may be the only source of the metadata. */
  public void setControllerLost(boolean lost) {
    controllerLost = lost;
  }

  public boolean isStranger(PeerMessage.Introduce sender) {
    int node = sender.node().id();
    long admitted = incarnationOf(node);
    // A promise to an empty mount point makes no stranger of the disk that belongs there, even once
    // that has been fenced.
    boolean known =
        sender.incarnation() == admitted
            || sender.incarnation() == metadata.incarnationOf(node)
            || sender.formerIncarnation() == metadata.incarnationOf(node);
    return sender.clusterId() == clusterId()
        && (metadata.lacks(sender.point()) || isAheadWithoutTerms(sender.point()))
        && (admitted == 0 ? !isFounder(node) : !known || isDrained(node));
  }

  /** A node that is ignored as newer, while no controller can say which of the two is right. */
  public Optional<Integer> unjudgedStranger() {
    return Optional.ofNullable(stranger)
        .filter(it -> !controllerAnswers && isStranger(it))
        .map(it -> it.node().id());
  }

  /** An earlier release saved it, so nothing shows that it is of this history. */
  private boolean isAheadWithoutTerms(History.Point point) {
    return point.nonce() == 0 && metadata.version() > 0 && point.version() > metadata.version();
  }

  public boolean isControllerLost() {
    return controllerLost;
  }

  /**
   * Whether later disks have the IDs of most of the controller's voters, and the sender's is one.
   * Their controller may be unable to open without this node. The disks that they replaced would
   * have been believed as they are.
   */
  private boolean isOfReplacedMajority(PeerMessage.Introduce sender) {
    List<Integer> voters = controllersVoters();
    long replaced =
        voters.stream().map(votersMet::get).filter(it -> it != null && isLaterDisk(it)).count();
    return voters.contains(sender.node().id())
        && isLaterDisk(sender)
        && replaced > voters.size() / 2;
  }

  private boolean isLaterDisk(PeerMessage.Introduce sender) {
    return isStranger(sender)
        && !hasForked(sender)
        && sender.incarnation() > metadata.incarnationOf(sender.node().id());
  }

  private List<Integer> controllersVoters() {
    return metadata.log(Ids.CONTROLLER_LOG).stream()
        .flatMap(log -> log.voters().stream())
        .map(ReplicaId::node)
        .distinct()
        .toList();
  }

  /** Whether its metadata is of another history. Of two nodes, the one that is ahead can tell. */
  public boolean hasForked(PeerMessage.Introduce sender) {
    return sender.clusterId() == clusterId()
        && sender.point().version() <= metadata.version()
        && metadata.lacks(sender.point());
  }

  /** Whether an admitted disk has a term that this node lacks, and may yet hear of. */
  public boolean isAhead(PeerMessage.Introduce sender) {
    return sender.point().version() > metadata.version()
        && sender.clusterId() == clusterId()
        && metadata.lacks(sender.point())
        && !isStranger(sender);
  }

  /** It holds nothing, so no backup need have had it. */
  private boolean isDrained(int node) {
    return metadata.node(node).filter(it -> !it.draining()).isEmpty()
        && !metadata.hasReplicasOn(node);
  }

  /** Of a node that has yet to be admitted. */
  private boolean isFounder(int node) {
    return metadata.log(Ids.CONTROLLER_LOG).stream()
        .flatMap(log -> log.replicas().stream())
        .anyMatch(replica -> replica.node() == node);
  }

  /**
   * Whether the message is from a new disk that the controller's log may need in order to open. One
   * whose inquiry a vouch has ended asks for nothing but votes.
   */
  boolean asksForPromise(PeerMessage.Introduce sender, PeerMessage message) {
    return !controllerAnswers
        && !isStranger(sender)
        && message instanceof PeerMessage.OfLog it
        && it.log() == Ids.CONTROLLER_LOG
        && (it.message() instanceof LogMessage.Inquire
            || it.message() instanceof LogMessage.Testimony
            || it.message() instanceof LogMessage.RequestVote)
        && sender.clusterId() == clusterId()
        && sender.incarnation() > incarnationOf(sender.node().id());
  }

  void promise(int node, long incarnation) {
    promises.put(node, new Change.NodeAdmitted(node, incarnation));
  }

  /** Whether this node may act on a message from a peer that has introduced itself so. */
  public boolean accepts(PeerMessage.Introduce sender, PeerMessage message) {
    if (!isSameCluster(sender)) {
      return sender.clusterId() == 0 && isJoining(message);
    } else if (isStranger(sender)) {
      // To a folder from before a restore, the restored controller may be a stranger too.
      return message instanceof PeerMessage.OtherHistory
          || message instanceof PeerMessage.Offer
          || message instanceof PeerMessage.Invitation
          || (controllerLost
              && (message instanceof PeerMessage.Introduce
                  || (message instanceof PeerMessage.Update it
                      && (it.controller() != Ids.NO_NODE || isOfReplacedMajority(sender)))));
    } else if (hasForked(sender)) {
      // Its epochs would supersede those of intact replicas.
      return isJoining(message)
          || message instanceof PeerMessage.Update
          || message instanceof PeerMessage.Offer
          || message instanceof PeerMessage.Invitation
          || message instanceof PeerMessage.OfferRefused
          || message instanceof PeerMessage.OtherHistory;
    }
    if (message instanceof PeerMessage.OfLog && metadata.lacks(sender.point())) {
      return false; // It is ahead, or of another history. Its next update will show which.
    } else if (message instanceof PeerMessage.OfLog it
        && it.message() instanceof LogMessage.Testimony) {
      return mayTestify(sender, it.log());
    } else if (message instanceof PeerMessage.OfLog it
        && it.message() instanceof LogMessage.Inquire) {
      return isAdmitted(sender) && !hasUnsavedFence();
    }
    return isAdmitted(sender)
        || isJoining(message)
        || message instanceof PeerMessage.Update
        || message instanceof PeerMessage.Fenced
        || message instanceof PeerMessage.OtherHistory;
  }

  /** A disk that waits for admission may be the stale twin of one that has acknowledged entries. */
  private boolean mayTestify(PeerMessage.Introduce sender, int log) {
    int node = sender.node().id();
    return isAdmitted(sender)
        && (log == Ids.CONTROLLER_LOG || incarnationOf(node) == metadata.incarnationOf(node))
        // This node may have been rolled back, and have forgotten whom the witness has fenced.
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
