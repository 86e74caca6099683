package dev.braid.gateway.kafka;

import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.protocol.Errors;

/**
 * Sees that one connection's idempotent batches for one topic follow each other with no gap.
 *
 * <p>The first that it takes tells the lanes that all lower sequences are stored, so it must be the
 * client's oldest unanswered one. A client may send a fresh batch on a new connection while older
 * ones are still out on the last, but it retries in order. So a connection begins in the middle
 * only with a batch that it has made the client retry. {@link TrustedClients} are tested for that.
 */
final class SequenceCheck {
  /** Sequences wrap at twice this, so a batch that begins here needs a new epoch. */
  static final int MAX_SEQUENCE = 1 << 30;

  /** It is routine, and no fault of the client's. */
  static final Errors RETRY_IN_ORDER = Errors.REQUEST_TIMED_OUT;

  /** As many as an idempotent client has in flight. */
  private static final int REMEMBERED_BATCHES = 5;

  private record Taken(int sequence, int count, long checksum) {
    Taken(KafkaBatch batch) {
      this(batch.sequence(), batch.count(), batch.checksum());
    }
  }

  private final Queue<Taken> recent = new ArrayDeque<>();

  /** Null until the first batch. */
  private ProducerEpoch producer;

  private int due;
  private long taken;

  /** Since the last new batch was taken. */
  private boolean hasRejected;

  /** It has had a batch that no node would take, so none has taken those behind it. */
  private boolean hasMetUnsound;

  /** The lowest batch that was sent back to be retried. Its producer is null if there is none. */
  private ProducerEpoch askedOf;

  private int askedFor;
  private int lastSentBack;

  /**
   * Whether it is a repeat of a batch that was taken. If not, it is the next.
   *
   * <p>As in Kafka, the batches behind a rejected one are refused too. The client renumbers them,
   * and would otherwise have them stored twice. Any other gap is of batches whose delivery has
   * timed out. The one behind it may be stored already, and so must keep its sequence.
   */
  boolean isRepeat(KafkaBatch batch) throws Rejection {
    if (!batch.producer().equals(producer)) {
      begin(batch);
    } else if (batch.sequence() > due && !hasRejected) {
      requireRetry(batch);
      due = batch.sequence();
    }
    if (batch.sequence() > due) {
      throw outOfOrder(batch, due);
    } else if (batch.sequence() >= MAX_SEQUENCE) {
      onUnsound();
      throw new Rejection(Errors.UNKNOWN_PRODUCER_ID, "the producer needs a new epoch");
    } else if (batch.sequence() < due && !recent.contains(new Taken(batch))) {
      // Clients take DUPLICATE_SEQUENCE_NUMBER for success.
      throw Rejection.invalid(
          "sequence %d does not rise: %d is due, and the batch repeats none of the last %d"
              .formatted(batch.sequence(), due, REMEMBERED_BATCHES));
    }
    return batch.sequence() < due;
  }

  /**
   * A new epoch must begin at 0: the Java client may send a fresh batch ahead of renumbered ones.
   */
  private void begin(KafkaBatch batch) throws Rejection {
    ProducerEpoch next = batch.producer();
    if (producer != null && next.id() == producer.id() && next.epoch() < producer.epoch()) {
      throw new Rejection(
          Errors.INVALID_PRODUCER_EPOCH, "the producer has reached epoch " + producer.epoch());
    } else if (producer != null && batch.sequence() != 0) {
      throw outOfOrder(batch, 0);
    } else if (batch.sequence() != 0) {
      requireRetry(batch);
    }
    producer = next;
    due = batch.sequence();
    recent.clear();
  }

  /**
   * After this error a client keeps its sequences, and knows that the batch may be stored. It goes
   * back to its oldest batch, which is above the one asked for if that has run out of retries.
   */
  private void requireRetry(KafkaBatch batch) throws Rejection {
    if (!batch.producer().equals(askedOf) || batch.sequence() < askedFor) {
      askedOf = batch.producer();
      askedFor = batch.sequence();
    } else if (batch.sequence() <= lastSentBack) {
      return;
    }
    lastSentBack = batch.sequence();
    throw new Rejection(RETRY_IN_ORDER, "this connection is new: retry from the oldest batch");
  }

  /** The next batch has no room. Those behind it are sent back too, until the client returns. */
  Rejection sendBack(KafkaBatch batch) {
    askedOf = batch.producer();
    askedFor = batch.sequence();
    lastSentBack = askedFor;
    hasRejected = false;
    return new Rejection(RETRY_IN_ORDER, "earlier batches are still being stored: retry");
  }

  void onRejected(Rejection rejection) {
    hasRejected |= rejection.error != RETRY_IN_ORDER;
  }

  void onUnsound() {
    hasMetUnsound = true;
  }

  /** Whether the client has been told to retry or to renumber, and has yet to. */
  boolean awaitsClient() {
    return hasRejected || askedOf != null;
  }

  /** Whether the client can have no batch left that an earlier connection stored. */
  boolean hasCaughtUp() {
    return hasMetUnsound || taken >= REMEMBERED_BATCHES;
  }

  /** The batch is sound, and will be acknowledged once it is stored. */
  void take(KafkaBatch batch) {
    if (batch.sequence() == due) {
      due += batch.count();
      taken++;
      hasRejected = false;
      askedOf = null;
      recent.add(new Taken(batch));
    }
    if (recent.size() > REMEMBERED_BATCHES) {
      recent.remove();
    }
  }

  private static Rejection outOfOrder(KafkaBatch batch, int due) {
    return new Rejection(
        Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
        "sequence " + batch.sequence() + " skips ahead: " + due + " is due");
  }
}
