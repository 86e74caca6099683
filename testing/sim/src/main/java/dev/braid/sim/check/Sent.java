package dev.braid.sim.check;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Position;
import java.util.BitSet;
import java.util.Optional;

/** One message, and all that has been seen of it. */
public final class Sent {
  public enum Answer {
    PENDING,
    SAVED,
    NOT_WRITTEN,
    UNKNOWN
  }

  final String topic;
  final MessageId id;
  final Message message;
  final long position;
  final long sentAt;

  /** The same producer's previous message of this sub-key, if it was unanswered at the time. */
  final Sent queuedBehind;

  /** The same producer's previous message of this sub-key, or null. */
  private final Sent previous;

  /** The nodes whose disks it has been synced on. */
  final BitSet syncedOn = new BitSet();

  Answer answer = Answer.PENDING;
  long answeredAt = Long.MAX_VALUE;

  /** The first sighting of its stored copy, or null. */
  Delivery stored;

  /** Whether its topic may have been deleted, so that it is owed to nobody. */
  boolean forfeited;

  /** Whether it was lost with two disks. It is owed only if it is stored again. */
  boolean rolledBack;

  Sent(String topic, MessageId id, Message message, long sentAt, Sent previous) {
    this.topic = topic;
    this.id = id;
    this.message = message;
    this.position = Position.of(message.key(), message.subKey());
    this.sentAt = sentAt;
    this.previous = previous;
    this.queuedBehind = previous != null && previous.answer == Answer.PENDING ? previous : null;
  }

  public String topic() {
    return topic;
  }

  public long sentAt() {
    return sentAt;
  }

  public MessageId id() {
    return id;
  }

  public Message message() {
    return message;
  }

  public Answer answer() {
    return answer;
  }

  public boolean isSaved() {
    return answer == Answer.SAVED;
  }

  /** Whether the send that it was queued behind has failed. */
  public boolean isDoomed() {
    return queuedBehind != null && queuedBehind.answer != Answer.PENDING && !queuedBehind.isSaved();
  }

  /** The same producer's last acknowledged message of this sub-key before this one, or null. */
  Sent savedBefore() {
    Sent earlier = previous;
    while (earlier != null && !earlier.isSaved()) {
      earlier = earlier.previous;
    }
    return earlier;
  }

  /** Its topic may be deleted. If it is delivered all the same, that must be in order. */
  public void forfeit() {
    forfeited = true;
  }

  /** From its send to its answer, once it has one. */
  public long waitNanos() {
    return answeredAt - sentAt;
  }

  /** Where it is stored, once any reader has seen it. */
  public Optional<Delivery> stored() {
    return Optional.ofNullable(stored);
  }

  @Override
  public String toString() {
    String place = stored == null ? "" : " at " + stored.lane() + "@" + stored.offset();
    return "%s (%s/%s, sent at %.6f, %s%s)"
        .formatted(id, message.key(), message.subKey(), sentAt / 1e9, answer, place);
  }
}
