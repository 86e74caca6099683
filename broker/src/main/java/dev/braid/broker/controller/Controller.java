package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One replica's directory, which it changes only by applying what a {@link ControllerLeader}
 * decided.
 */
public final class Controller implements StateMachine {
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);

  private record Changes(List<Change> list) {}

  private final NodeContext node;
  private final Replica replica;
  private final Runnable onNews;
  private Directory directory = new Directory();

  /** Null unless this replica leads. */
  private ControllerLeader leader;

  /** Calls {@code onNews} when this replica takes the lead. */
  public Controller(NodeContext node, Function<StateMachine, Replica> replicas, Runnable onNews) {
    this.node = node;
    this.onNews = onNews;
    this.replica = replicas.apply(this);
  }

  static byte[] encode(List<Change> changes) {
    return CHANGES.encode(new Changes(changes));
  }

  public Replica replica() {
    return replica;
  }

  /** As of the last entry that this replica applied. */
  public Directory directory() {
    return directory;
  }

  public boolean isLeading() {
    return leader != null;
  }

  /** Only while it leads. */
  public void onHeartbeat(PeerMessage.Heartbeat heartbeat) {
    leader.onHeartbeat(heartbeat);
  }

  /** Only while it leads. */
  public void perform(Operation operation, Consumer<Result> done) {
    leader.perform(operation, done);
  }

  @Override
  public void restore(byte[] state) {
    directory = new Directory();
    if (state.length > 0) {
      directory.restore(Directory.Image.CODEC.decode(state));
    }
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    CHANGES
        .read(new ByteReader(frame, Entry.HEADER_BYTES, frame.length - Entry.HEADER_BYTES))
        .list()
        .forEach(directory::apply);
    if (leader != null) {
      leader.onApplied();
    }
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    return new Archive.Snapshot(
        Directory.Image.CODEC.encode(directory.image()), List.of(), earlier -> false);
  }

  @Override
  public void onLeading() {
    leader = new ControllerLeader(node, replica, directory);
    onNews.run();
  }

  @Override
  public void onDeposed() {
    leader.onDeposed();
    leader = null;
  }

  @Override
  public void onRest() {
    leader.propose();
  }
}
