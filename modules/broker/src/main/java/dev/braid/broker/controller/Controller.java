package dev.braid.broker.controller;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.access.OpenCommands;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LastChanges;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Tenant;
import dev.braid.log.Arbitration;
import dev.braid.log.Epochs;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.AddedLater;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * One replica's metadata, which it changes only by applying what a {@link ControllerLeader}
 * decided.
 */
public final class Controller implements StateMachine {
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);

  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  private record Changes(
      List<Change> list, List<Receipts.Receipt> receipts, @AddedLater List<Epochs.Latest> epochs) {}

  private record Image(
      ClusterMetadata.Image directory,
      List<Receipts.Receipt> receipts,
      @AddedLater List<History.Point> terms,
      @AddedLater List<Arbitration> arbitrations,
      @AddedLater List<LastChanges.Image> lastChanges) {}

  private final NodeContext node;
  private final OpenCommands commands = new OpenCommands();
  private final PlannedStops stops = new PlannedStops();
  private final Replica replica;
  private final Restarts restarts;
  private final Runnable onNews;
  private final IntSupplier foundingNodes;
  private final QuorumReadReplies readReplies;
  private ClusterMetadata metadata;
  private Receipts receipts = new Receipts();
  private int appliedTerm;

  /** Null unless this replica leads. */
  private ControllerLeader leader;

  /** Calls {@code onNews} when this replica takes the lead. */
  public Controller(
      NodeContext node,
      Function<StateMachine, Replica> replicas,
      Epochs epochs,
      Runnable onNews,
      IntSupplier foundingNodes) {
    this.foundingNodes = foundingNodes;
    this.restarts = new Restarts(node.id(), epochs);
    this.node = node;
    this.onNews = onNews;
    this.metadata = emptyDirectory();
    this.replica = replicas.apply(this);
    this.readReplies = new QuorumReadReplies(node, this);
  }

  private ClusterMetadata emptyDirectory() {
    ClusterMetadata empty = new ClusterMetadata();
    empty.takeRestoredIdFrom(node.peers().fence()::clusterId);
    return empty;
  }

  static ByteWriter encode(
      List<Change> changes,
      List<Receipts.Receipt> receipts,
      List<Epochs.Latest> epochs,
      ClusterFormat format) {
    return ByteWriter.holding(
        CHANGES.in(format.get()).encode(new Changes(changes, receipts, epochs)));
  }

  /** As far as this replica knows; or {@link Ids#NO_NODE}. */
  public int leadingNode() {
    return replica.leader();
  }

  public Replica replica() {
    return replica;
  }

  /** As of the last entry that this replica applied. */
  public ClusterMetadata metadata() {
    return metadata;
  }

  /** For the leader's {@link Restarts}. None from a replica that may have yet to take its own. */
  public List<Epochs.Latest> epochsToReport() {
    return replica.report().role() == NodeReport.Role.FOLLOWER ? restarts.current() : List.of();
  }

  public boolean hasRejoined() {
    NodeReport.Role role = replica.report().role();
    return role == NodeReport.Role.FOLLOWER || role == NodeReport.Role.LEADER;
  }

  /** Whether its metadata has the term of the present leader. */
  public boolean hasTerm() {
    return replica.leader() != Ids.NO_NODE && appliedTerm == replica.term();
  }

  public boolean isLeading() {
    return leader != null;
  }

  public void noteIfStopping(PeerMessage.Heartbeat heartbeat) {
    stops.hear(heartbeat, node.nanos());
  }

  /** Only while it leads. */
  public void onHeartbeat(PeerMessage.Heartbeat heartbeat) {
    leader.onHeartbeat(heartbeat);
  }

  /** Only while it leads. */
  public void onStranger(PeerMessage.Introduce stranger) {
    leader.onStranger(stranger);
  }

  /** Only while it leads. */
  public void perform(
      Operation operation,
      Optional<Ticket> ticket,
      Tenant tenant,
      Consumer<Result> committed,
      Consumer<Result> done) {
    leader.perform(operation, ticket, tenant, committed, done);
  }

  public OpenCommands commands() {
    return commands;
  }

  /** Only while it leads. */
  public void onTimes(PeerMessage.Times times) {
    leader.starts.hear(times);
  }

  public Stream<NodeReport.Notice> notices() {
    return leader == null ? Stream.empty() : leader.refused.notices(node.nanos());
  }

  /** The node is shown this history, and may then offer its own. */
  public void onForked(PeerMessage.Introduce peer) {
    if (leader != null && Fork.isShownBy(peer, metadata)) {
      var whole = PeerMessage.Update.from(metadata, PeerMessage.Update.WHOLE, node.id());
      node.peers().sendToAddress(peer.node().address(), new PeerMessage.Invitation(whole));
    }
  }

  /**
   * Only while it leads. Creates topics for a refused node's messages, which asks until the answer
   * has them.
   */
  public PeerMessage.Update createLike(List<TopicInfo> lost) {
    lost.forEach(this::createLike);
    return PeerMessage.Update.from(metadata, PeerMessage.Update.WHOLE, node.id());
  }

  private void createLike(TopicInfo lost) {
    if (metadata.topic(lost.name()).isEmpty()
        && receipts.issue(metadata.clusterId(), replica.term(), node.host().random())
            instanceof Result.Issued issued) {
      leader.perform(
          new Operation.CreateTopic(lost.name(), lost.startingLanes(), lost.settings()),
          Optional.of(issued.ticket()),
          Tenant.ownerOf(lost),
          _ -> {},
          _ -> {});
    }
  }

  /** Says whether it has been committed. If not, the node that is stopping tells of it again. */
  public boolean hasCommitted(PeerMessage.OfFolder report) {
    if (leader != null && metadata.isNews(report.change())) {
      leader.onFolderReport(report.change());
      return false;
    }
    return leader != null;
  }

  public void onUnread(PeerMessage.Unread unread) {
    if (leader != null) {
      leader.deletes.hear(unread);
    }
  }

  public void onOffer(PeerMessage.Offer offer) {
    if (leader != null) {
      leader.onOffer(offer);
    }
  }

  public void onQuorumRead(int from, PeerMessage.QuorumRead question) {
    readReplies.onQuestion(from, question);
  }

  @Override
  public void restore(byte[] state, int format) {
    check(leader == null, "the metadata that a leader decides against is not replaced");
    metadata = emptyDirectory();
    receipts = new Receipts();
    restarts.onApplied(List.of());
    if (state.length > 0) {
      Image image = IMAGE.in(format).decode(state);
      metadata.format().raiseTo(format);
      metadata.restore(image.directory, image.terms, image.arbitrations, image.lastChanges);
      image.receipts.forEach(receipts::add);
    }
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    Changes changes =
        CHANGES
            .in(entry.format())
            .readToEnd(
                new ByteReader(frame, Entry.HEADER_BYTES, frame.length - Entry.HEADER_BYTES));
    appliedTerm = entry.point().term();
    changes.list.forEach(metadata::apply);
    node.format().raiseTo(metadata.format().get());
    changes.receipts.forEach(receipts::add);
    restarts.onApplied(changes.epochs);
    readReplies.onApplied();
    if (leader != null) {
      leader.onApplied();
    }
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    return new Archive.Snapshot(
        IMAGE
            .in(node.format().get())
            .encode(
                new Image(
                    metadata.image(),
                    receipts.all(),
                    metadata.history().terms(),
                    metadata.arbitrations().all(),
                    metadata.lastChanges().image())),
        List.of(),
        earlier -> false);
  }

  @Override
  public void onLeading() {
    check(leader == null, "a term as leader ends before the next begins");
    leader =
        new ControllerLeader(
            node, replica, metadata, receipts, restarts, stops, foundingNodes.getAsInt());
    onNews.run();
  }

  @Override
  public void onDeposed() {
    commands.onDeposed();
    leader.onDeposed();
    leader = null;
  }

  @Override
  public void onRest() {
    leader.propose();
  }
}
