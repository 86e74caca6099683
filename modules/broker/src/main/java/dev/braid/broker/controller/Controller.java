package dev.braid.broker.controller;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the controller's state machine. Its metadata changes only by applying what a
 * {@link ControllerLeader} decided.
 */
public final class Controller implements StateMachine {
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);

  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  private record Changes(List<MetadataChange> list, List<CommandOutcomes.Receipt> receipts) {}

  private record Image(ClusterMetadata.Image directory, List<CommandOutcomes.Receipt> receipts) {}

  private final NodeContext node;
  private final Replica replica;
  private final Runnable onNews;
  private final QuorumReadReplies readReplies;
  private ClusterMetadata metadata = new ClusterMetadata();
  private CommandOutcomes commandOutcomes = new CommandOutcomes();

  /** Null unless this replica leads. */
  private @Nullable ControllerLeader leader;

  /** Calls {@code onNews} when this replica takes the lead. */
  public Controller(NodeContext node, Function<StateMachine, Replica> replicas, Runnable onNews) {
    this.node = node;
    this.onNews = onNews;
    this.replica = replicas.apply(this);
    this.readReplies = new QuorumReadReplies(node, this);
  }

  static byte[] encode(List<MetadataChange> changes, List<CommandOutcomes.Receipt> receipts) {
    return CHANGES.encode(new Changes(changes, receipts));
  }

  public Replica replica() {
    return replica;
  }

  /** As of the last entry that this replica applied. */
  public ClusterMetadata metadata() {
    return metadata;
  }

  public boolean isLeading() {
    return leader != null;
  }

  /** May be called only while this replica leads. */
  public void onHeartbeat(PeerMessage.Heartbeat heartbeat) {
    requireNonNull(leader).onHeartbeat(heartbeat);
  }

  /** May be called only while this replica leads. */
  public void perform(
      Operation operation, Optional<Ticket> ticket, MemoryAccount caller, Consumer<Result> done) {
    requireNonNull(leader).perform(operation, ticket, caller, done);
  }

  public void onQuorumRead(int from, PeerMessage.QuorumRead question) {
    readReplies.onQuestion(from, question);
  }

  @Override
  public void restore(byte[] state) {
    metadata = new ClusterMetadata();
    commandOutcomes = new CommandOutcomes();
    if (state.length > 0) {
      Image image = IMAGE.decode(state);
      metadata.restore(image.directory);
      image.receipts.forEach(commandOutcomes::add);
    }
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    Changes changes =
        CHANGES.read(new ByteReader(frame, Entry.HEADER_BYTES, frame.length - Entry.HEADER_BYTES));
    changes.list.forEach(metadata::apply);
    changes.receipts.forEach(commandOutcomes::add);
    readReplies.onApplied();
    if (leader != null) {
      leader.onApplied();
    }
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    return new Archive.Snapshot(
        IMAGE.encode(new Image(metadata.image(), commandOutcomes.all())),
        List.of(),
        earlier -> false);
  }

  @Override
  public void onLeading() {
    leader = new ControllerLeader(node, replica, metadata, commandOutcomes);
    onNews.run();
  }

  @Override
  public void onDeposed() {
    requireNonNull(leader).onDeposed();
    leader = null;
  }

  @Override
  public void onRest() {
    requireNonNull(leader).propose();
  }
}
