package dev.braid.broker.recovery;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.FormerVoters;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Once the controller has left all of its earlier nodes, old copies of their disks know no node
 * that could contradict them. So each node remembers where voters were, and the controller's voters
 * keep dialling there. Each sends its metadata to whichever answers, for a {@link RetirementCheck}.
 */
public final class FormerVoterWatch {
  static final long REDIAL_NANOS = 200 * Clock.MILLISECOND;

  /** A machine that loses power closes no connection. */
  private static final long RENEW_NANOS = 3 * Clock.SECOND;

  private static final long OTHER_CLUSTER_NANOS = 10 * Clock.SECOND;
  private static final long SHARE_NANOS = Clock.SECOND;

  /** A voter dials on through an election. One that a restore missed must stop nothing. */
  private static final long ELECTION_NANOS = 3 * Clock.SECOND;

  /** Where the list outlasts a restart. */
  public interface Store {
    FormerVoters formerVoters();

    void save(FormerVoters latest);
  }

  private record Place(Address address, long incarnation) {}

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Store folder;
  private final Map<Address, Probe> probes = new LinkedHashMap<>();
  private Map<Integer, Place> voters = Map.of();
  private long notedVersion;
  private long reviewedVersion;
  private long shareAt;
  private long dialUntil = Long.MIN_VALUE;

  public FormerVoterWatch(NodeContext node, Store folder) {
    this.node = node;
    this.metadata = node.metadata();
    this.folder = folder;
  }

  /** A disk that has only moved has left nothing behind. */
  private void noteVoters() {
    notedVersion = metadata.version();
    Map<Integer, Place> next = new TreeMap<>();
    metadata.log(Ids.CONTROLLER_LOG).stream()
        .flatMap(log -> log.voters().stream())
        .flatMap(it -> metadata.node(it.node()).stream())
        .forEach(
            it ->
                next.put(it.id(), new Place(it.info().address(), metadata.incarnationOf(it.id()))));
    List<FormerVoters.Left> left = new ArrayList<>();
    voters.forEach(
        (id, before) -> {
          Place now = next.get(id);
          if (now != null && now.address.equals(before.address)) {
            next.put(id, before); // A new disk is admitted before its address is listed.
          } else if (now == null || now.incarnation != before.incarnation) {
            left.add(new FormerVoters.Left(before.address, metadata.version()));
          }
        });
    voters = next;
    learn(left);
  }

  public void learn(List<FormerVoters.Left> left) {
    FormerVoters merged = folder.formerVoters().with(left);
    if (!merged.equals(folder.formerVoters())) {
      folder.save(merged);
      reviewedVersion = 0;
      shareAt = node.nanos();
    }
  }

  public void tick(boolean controllerAnswers) {
    dialUntil = controllerAnswers ? node.nanos() + ELECTION_NANOS : dialUntil;
    if (notedVersion != metadata.version()) {
      noteVoters();
    }
    if (folder.formerVoters().all().isEmpty()) {
      return;
    } else if (voters.containsKey(node.id()) && node.nanos() >= shareAt) {
      // A voter may have joined the cluster since those left.
      shareAt = node.nanos() + SHARE_NANOS;
      var list = new PeerMessage.VotersLeft(folder.formerVoters().all());
      node.peers().sendToAll(List.copyOf(voters.keySet()), list);
    }
    if (node.nanos() > dialUntil || !voters.containsKey(node.id())) {
      reviewedVersion = 0;
      probeOnly(List.of());
    } else if (reviewedVersion != metadata.version()) {
      reviewedVersion = metadata.version();
      List<Address> unused =
          folder.formerVoters().all().stream()
              .map(FormerVoters.Left::address)
              .filter(this::isUnused)
              .toList();
      probeOnly(unused.size() < metadata.founding().replicas() ? List.of() : unused);
    }
    probes.values().forEach(Probe::tick);
  }

  private boolean isUnused(Address address) {
    return metadata.nodes().stream()
        .filter(it -> it.info().address().equals(address))
        .map(NodeStatus::id)
        .noneMatch(metadata::hasReplicasOn);
  }

  private void probeOnly(List<Address> addresses) {
    probes.values().stream().filter(it -> !addresses.contains(it.address)).forEach(Probe::hangUp);
    probes.keySet().retainAll(addresses);
    addresses.forEach(it -> probes.computeIfAbsent(it, Probe::new));
  }

  static Optional<Reply.Welcome> welcomeIn(byte[] frame) {
    try {
      return Reply.CODEC.decode(frame) instanceof Reply.Welcome it
          ? Optional.of(it)
          : Optional.empty();
    } catch (MalformedException otherProgram) {
      return Optional.empty();
    }
  }

  /** It makes no introduction, so that neither side takes the other for a peer. */
  private final class Probe implements Connection.Listener {
    private final Address address;
    private Connection connection;
    private boolean told;
    private long dialledAt;
    private long dialAt = node.nanos();

    Probe(Address address) {
      this.address = address;
    }

    public void tick() {
      if (node.nanos() >= dialAt) {
        hangUp();
        told = false;
        dialledAt = node.nanos();
        dialAt = dialledAt + RENEW_NANOS;
        connection = node.peers().connect(address, this);
      }
    }

    void hangUp() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      // A node of no cluster may have yet to mount its disk. The close will show its restart.
      if (from != connection || told || isWelcome(frame, 0)) {
        return;
      } else if (isWelcome(frame, metadata.clusterId())) {
        told = true;
        var whole = PeerMessage.Update.from(metadata, PeerMessage.Update.WHOLE, node.id());
        // The first frame of a peer lifts the limit on their size.
        from.send(node.peers().encode(new PeerMessage.Ping(0, new byte[0])));
        from.send(node.peers().encode(new PeerMessage.ControllerMoved(whole)));
      } else {
        hangUp();
        dialAt = dialledAt + OTHER_CLUSTER_NANOS;
      }
    }

    private boolean isWelcome(byte[] frame, long clusterId) {
      return welcomeIn(frame).filter(it -> it.clusterId() == clusterId).isPresent();
    }

    @Override
    public boolean expectsAnAnswer() {
      return false;
    }

    @Override
    public void onClosed(Connection closed) {
      if (closed == connection) {
        connection = null;
        dialAt = dialledAt + REDIAL_NANOS;
      }
    }
  }
}
