package dev.braid.sim.raft;

import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.Violation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A toy state machine: it counts entries, keeps a few segments, and tells the referee everything.
 */
final class Tally implements StateMachine {
  private static final int KEPT_SEGMENTS = 4;

  private final Referee referee;
  private final Machine machine;
  private Replica replica;
  private int count;
  private byte[] waiting;
  private byte[] proposed;

  Tally(Referee referee, Machine machine) {
    this.referee = referee;
    this.machine = machine;
  }

  void attach(Replica replica) {
    this.replica = replica;
  }

  Replica replica() {
    return replica;
  }

  int count() {
    return count;
  }

  /** Proposes an entry as soon as it can, if it leads. */
  void offer(int bytes) {
    if (replica.isServing() && waiting == null) {
      waiting = referee.newBody(bytes);
      onRest();
    }
  }

  /** Reads back an entry that it should still keep, and reports damage as a broker would. */
  void audit(Referee.Applied entry, Consumer<Boolean> sound) {
    byte[] frame = new byte[entry.length()];
    // What is still in memory may have yet to be written.
    boolean written = replica.cached(entry.segment(), entry.at()) == null;
    replica.read(
        files ->
            files.read(Segment.logFile(entry.segment()), entry.at(), frame, 0, frame.length)
                && Checksum.of(frame, 0, frame.length) == entry.checksum(),
        same -> {
          if (!same && written && replica.cached(entry.segment(), entry.at()) == null) {
            replica.reportDamage(entry.segment(), Segment.logFile(entry.segment()));
          }
          sound.accept(same);
        });
  }

  static boolean isKept(int segment, int lastClosed) {
    return segment > lastClosed - KEPT_SEGMENTS;
  }

  @Override
  public void restore(byte[] state, int format) {
    count = state.length == 0 ? 0 : ByteBuffer.wrap(state).getInt();
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    if (!machine.isUp()) {
      return;
    }
    byte[] body = Arrays.copyOfRange(frame, Entry.HEADER_BYTES, frame.length);
    Violation.unless(
        proposed == null || Arrays.equals(proposed, body),
        "ONE_AT_A_TIME",
        () -> entry.point() + " is not what its leader proposed");
    proposed = null;
    referee.onApplied(count++, entry, frame);
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    byte[] state = ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
    List<byte[]> index = segment % 3 == 0 ? List.of() : List.of(state, state);
    return new Archive.Snapshot(state, index, earlier -> isKept(earlier, segment));
  }

  @Override
  public void onLeading() {
    referee.onServing(replica.term(), count);
  }

  @Override
  public void onDeposed() {
    waiting = null;
    proposed = null;
  }

  @Override
  public void onRest() {
    if (waiting != null && replica.canPropose()) {
      proposed = waiting;
      waiting = null;
      replica.propose(ByteWriter.holding(proposed));
    }
  }
}
