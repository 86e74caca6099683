package dev.braid.log;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Host;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** A machine with one replica, whose state is the list of the numbers that it has applied. */
final class Node implements StateMachine {
  static final int FRAME_BYTES = 100;
  static final int BODY_BYTES = FRAME_BYTES - Entry.HEADER_BYTES;
  private static final String FOLDER = "log";

  final ReplicaId id;
  final Machine machine;
  final SimDisk disk;
  final List<Long> applied = new ArrayList<>();
  Replica replica;

  /** Entries applied one by one since it started, and not from a checkpoint. */
  int replayed;

  private final Cluster cluster;
  private final Marks marks = new Marks();
  private ReplicaContext context;
  private Host host;
  private long proposed;

  Node(Cluster cluster, ReplicaId id) {
    this.cluster = cluster;
    this.id = id;
    this.machine = cluster.world.machine("n" + id.node());
    this.disk = machine.disk();
  }

  void start() {
    host = machine.boot();
    applied.clear();
    replayed = 0;
    proposed = 0;
    context =
        new ReplicaContext(
            Cluster.LOG,
            id,
            host,
            cluster.settings,
            marks,
            node -> cluster.machines.getOrDefault(node, "n" + node),
            (to, epoch, message) -> cluster.send(this, to, epoch, message));
    replica = new Replica(context, disk, FOLDER, this);
    cluster.direct(this);
    run(replica::start);
  }

  void run(Runnable task) {
    host.loop().execute(task);
  }

  long recordOf(Node other) {
    return context.epochs().of(other.id);
  }

  long epoch() {
    return context.epochs().of(id);
  }

  boolean isUp() {
    return machine.isUp();
  }

  boolean isServing() {
    return isUp() && replica.isServing();
  }

  NodeReport.Role role() {
    return replica.report().role();
  }

  /** How often it has taken a rare branch, over all its lives. */
  long count(String mark) {
    return marks.counts().stream()
        .filter(count -> count.name().equals(mark))
        .mapToLong(NodeReport.Count::value)
        .sum();
  }

  /** The files of its segments, in hex. */
  Map<String, String> segments() {
    Map<String, String> segments = new TreeMap<>();
    return read(
        files -> {
          files.list().stream()
              .filter(name -> name.endsWith(".log") || name.endsWith(".index"))
              .forEach(
                  name ->
                      segments.put(
                          name, HexFormat.of().formatHex(files.readAll(name).orElse(new byte[0]))));
          return segments;
        });
  }

  /** The same, for files too large to compare whole. */
  Map<String, Integer> checksums() {
    Map<String, Integer> sums = new TreeMap<>();
    return read(
        files -> {
          Segment.indexedIn(files).stream()
              .flatMap(it -> Stream.of(it.logFile(), it.indexFile()))
              .forEach(name -> sums.put(name, Arrays.hashCode(files.readAll(name).orElse(null))));
          return sums;
        });
  }

  /** Looks at its folder as it is now. */
  <T> T read(Function<Files, T> task) {
    return task.apply((Files) disk.open(FOLDER));
  }

  /** Changes its folder while it is down. */
  void tamper(Consumer<Folder> change) {
    boolean[] done = {false};
    machine.boot();
    Folder folder = disk.open(FOLDER);
    change.accept(folder);
    folder.sync(() -> done[0] = true);
    assertThat(cluster.world.runUntil(() -> done[0], SECOND)).isTrue();
    machine.kill();
  }

  @Override
  public void restore(byte[] state, int format) {
    applied.clear();
    for (ByteReader in = new ByteReader(state); in.remaining() > 0 && state[in.at()] != 0; ) {
      record(in.varint());
    }
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    record(ByteBuffer.wrap(frame).getLong(Entry.HEADER_BYTES));
    replayed++;
    if (applied.getLast() == proposed) {
      cluster.onAcknowledged();
    }
  }

  private void record(long value) {
    cluster.onApplied(applied.size(), value);
    applied.add(value);
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    ByteWriter state = new ByteWriter();
    applied.forEach(state::varint);
    byte[] index = new ByteWriter().int32(segment).int32(applied.size()).finish();
    return new Archive.Snapshot(
        Arrays.copyOf(state.finish(), state.size() + cluster.statePadding),
        List.of(index),
        earlier -> segment - earlier < cluster.retainedSegments);
  }

  @Override
  public void onLeading() {
    cluster.onLeading(this, replica.term());
  }

  @Override
  public void onDeposed() {
    proposed = 0;
  }

  @Override
  public void onRest() {
    if (replica.canPropose()) {
      proposed = cluster.nextProposal();
      if (proposed != 0) {
        replica.propose(
            ByteWriter.holding(ByteBuffer.allocate(cluster.bodyBytes).putLong(proposed).array()));
      }
    }
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
