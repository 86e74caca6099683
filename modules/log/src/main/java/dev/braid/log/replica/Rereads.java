package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a replica's folder, and again for as long as it meets read errors. Those may pass, and may
 * strike several disks at once, whereas two replicas that have lost data stop their log for good.
 * So what cannot be read is given up only once two other voters have said that they are intact.
 */
final class Rereads {
  private static final Logger LOG = LoggerFactory.getLogger(Rereads.class);
  private static final long RETRY_NANOS = Clock.SECOND;
  private static final int INTACT_PEERS = 2;

  private final ReplicaContext context;
  private final Folder folder;
  private final Consumer<Recovery> done;
  private final Set<ReplicaId> intact = new TreeSet<>();

  /** What the last read found, while that had an error and nothing has been made of it. */
  private Recovery failed;

  /** The log that was open, if it was shut for damage. */
  private Tail written;

  private boolean reading;
  private long nonce;
  private long readAt;

  Rereads(ReplicaContext context, Folder folder, Consumer<Recovery> done) {
    this.context = context;
    this.folder = folder;
    this.done = done;
  }

  /** The next recovery counts as damaged unless it finds all of this log. */
  void expect(Tail tail) {
    written = tail;
  }

  void read() {
    reading = true;
    folder.read(files -> new Recovery(context.log(), context.self().node(), files), this::onRead);
  }

  private void onRead(Recovery recovery) {
    context.format().raiseTo(recovery.format());
    reading = false;
    if (!recovery.metReadError() || recovery.isUnused()) {
      finish(recovery);
      return;
    } else if (failed == null) {
      context.marks().hit("log.read_error");
      LOG.warn("log {}: its files cannot be read; trying again", context.log());
      nonce = context.host().random().nextLong();
      intact.clear();
    }
    failed = recovery;
    readAt = context.nanos() + RETRY_NANOS;
  }

  boolean isFailing() {
    return failed != null;
  }

  /** Takes the replicas that the directory names. */
  void tick(List<ReplicaId> hints) {
    if (failed == null || reading) {
      return;
    } else if (context.nanos() >= readAt) {
      read();
      return;
    }
    Set<ReplicaId> peers = new TreeSet<>(hints);
    failed.checkpoint().ifPresent(it -> peers.addAll(it.members().voters()));
    peers.remove(context.self());
    peers.forEach(peer -> context.send(peer, new LogMessage.Inquire(nonce)));
  }

  void hear(ReplicaId from, LogMessage.Testimony testimony) {
    if (failed == null || reading || testimony.nonce() != nonce) {
      return;
    } else if (testimony.lost()) {
      intact.remove(from);
      return;
    }
    intact.add(from);
    for (Members members : testimony.members()) {
      List<ReplicaId> others =
          members.voters().stream().filter(it -> !it.equals(context.self())).toList();
      if (others.stream().filter(intact::contains).count()
          >= Math.clamp(others.size(), 1, INTACT_PEERS)) {
        finish(failed);
        return;
      }
    }
  }

  private void finish(Recovery recovery) {
    if (written != null) {
      recovery.compareWith(written);
    }
    failed = null;
    written = null;
    done.accept(recovery);
  }
}
