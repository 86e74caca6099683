package dev.braid.client.core.producer;

import dev.braid.protocol.model.Records;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The sends of an {@link Outbox}, in order: those in flight, those that wait with their numbers,
 * and a {@link Backlog} of surges that have none yet. While that has any, a numbered send is
 * waiting too.
 *
 * <p>In a large cluster nearly every send has an outbox to itself. So this is a part of that
 * object, and sends are linked through themselves.
 */
abstract class SendQueue extends IntrusiveList.Element {
  /** A send of the backlog follows so many that have overtaken it, so that it cannot starve. */
  private static final int OVERTAKES = 3;

  // Each is null if there is none.
  Send first;
  private Send lastFlying;
  private Send last;

  /** Null until a send has had to wait in one. */
  private Backlog backlog;

  private int overtakes;

  // Every send that has come from the backlog, and every one that is no surge, is numbered below.
  private long backloggedBelow;
  private long usualBelow;

  int flying;
  int waiting;
  long nextSequence;
  private int lastDigest;
  long flyingBytes;

  SendQueue(long firstSequence) {
    this.nextSequence = firstSequence;
  }

  /** Whether the backlog has a send of its key, which it must follow. */
  boolean isBehindBacklog(Send send) {
    return backlog != null && backlog.hasKeyOf(send);
  }

  /** Only while a numbered send is waiting. */
  void addToBacklog(Send send, Backlogs backlogs) {
    backlog = backlog == null ? new Backlog(backlogs) : backlog;
    backlog.add(send);
  }

  void overtakeBacklog(Send send) {
    number(send, send.isSurge);
    if (backlogged() > 0 && ++overtakes >= OVERTAKES) {
      numberFromBacklog();
    }
  }

  void number(Send send, boolean isSurge) {
    send.sequence = nextSequence++;
    usualBelow = isSurge ? usualBelow : nextSequence;
    lastDigest = Records.digest(lastDigest, send.record, 0, send.record.length);
    send.digest = lastDigest;
    send.doubts = 0;
    send.state = Send.State.QUEUED;
    if (last == null) {
      first = send;
    } else {
      last.behind = send;
    }
    last = send;
    waiting++;
  }

  private void numberFromBacklog() {
    number(backlog.remove(), true);
    backloggedBelow = nextSequence;
    overtakes = 0;
  }

  private void keepOneWaiting() {
    if (waiting == 0 && backlogged() > 0) {
      numberFromBacklog();
    }
  }

  /** Before its sends fail, so that the later ones of their sub-keys fail with them. */
  void numberWholeBacklog() {
    while (backlogged() > 0) {
      numberFromBacklog();
    }
  }

  /** Null if it has none. */
  Backlog takeBacklog() {
    Backlog taken = backlog;
    backlog = null;
    return taken;
  }

  int backlogged() {
    return backlog == null ? 0 : backlog.sends();
  }

  /** How many sends are not in flight, with numbers or without. */
  int waiting() {
    return waiting + backlogged();
  }

  boolean hasOnlySurges() {
    return first != null && first.sequence >= usualBelow;
  }

  /** Null if there is none. */
  Send first() {
    return first;
  }

  /** Null if none is in flight. */
  Send lastFlying() {
    return lastFlying;
  }

  boolean hasWaiting() {
    return waiting > 0;
  }

  Send poll() {
    Send send = first;
    if (flying > 0) {
      flying--;
      flyingBytes -= send.record.length;
    } else {
      waiting--;
    }
    first = send.behind;
    send.behind = null;
    lastFlying = flying == 0 ? null : lastFlying;
    last = first == null ? null : last;
    keepOneWaiting();
    return send;
  }

  Send nextWaiting() {
    return lastFlying == null ? first : lastFlying.behind;
  }

  /** Returns that send, now counted as in flight. */
  Send launch() {
    Send send = nextWaiting();
    lastFlying = send;
    waiting--;
    flying++;
    flyingBytes += send.record.length;
    keepOneWaiting();
    return send;
  }

  /** Whether the appends that the lane has saved below {@code next} are this outbox's own. */
  boolean matches(long next, int digest) {
    if (first == null || next <= first.sequence) {
      return true;
    }
    Send saved = find(next - 1);
    return saved != null && saved.digest == digest;
  }

  /** Null if it has no send of that number. */
  Send find(long sequence) {
    Send send = first;
    while (send != null && send.sequence < sequence) {
      send = send.behind;
    }
    return send != null && send.sequence == sequence ? send : null;
  }

  Stream<Send> sends() {
    return Stream.iterate(first, Objects::nonNull, send -> send.behind);
  }

  /** A send that has overtaken others is younger than they are. */
  boolean isOvertakenExpired(long now) {
    for (Send it = first; it != null && it.sequence < backloggedBelow; it = it.behind) {
      if (now >= it.deadlineNanos) {
        return true;
      }
    }
    return false;
  }

  /** Takes out, as unwritten, all but these first sends. */
  void dropBehind(List<Send> kept) {
    last = kept.get(kept.size() - 1);
    if (flying > kept.size()) {
      lastFlying = last;
      flying = kept.size();
      flyingBytes = kept.stream().mapToLong(send -> send.record.length).sum();
    }
    waiting = kept.size() - flying;
    List<Send> dropped = sends().skip(kept.size()).toList();
    last.behind = null;
    for (Send send : dropped) {
      send.behind = null;
      send.leave(Send.State.UNWRITTEN);
    }
  }

  /** Those in flight wait again. */
  void recallFlying() {
    waiting += flying;
    flying = 0;
    lastFlying = null;
    flyingBytes = 0;
  }
}
