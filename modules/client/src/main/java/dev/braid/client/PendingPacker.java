package dev.braid.client;

import dev.braid.client.core.producer.Packer;
import dev.braid.client.core.producer.Send;
import dev.braid.protocol.model.MessageId;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps no object of a {@link PendingSend} but its future, or the listener that it shares with
 * others. It holds its room meanwhile, and counts as unanswered. The core unpacks it before it
 * fails any send of its sub-key.
 */
final class PendingPacker implements Packer {
  private static final byte AWAITED = 0;
  private static final byte LISTENED = 1;

  private final BufferedProducer producer;
  private final UnansweredSends unanswered;

  PendingPacker(BufferedProducer producer, UnansweredSends unanswered) {
    this.producer = producer;
    this.unanswered = unanswered;
  }

  /** An exception refers to one that has failed, and the buffer counts another as no surge. */
  @Override
  public boolean mayPack(Send send) {
    return ((PendingSend) send).failures == 0 && send.isSurge();
  }

  @Override
  public Object pack(Send send, ByteBuffer state) {
    PendingSend pending = (PendingSend) send;
    state.putLong(pending.counter).putLong(pending.id().fingerprint()).putLong(pending.admission);
    if (pending.future instanceof ListenedAnswer answer) {
      state.put(LISTENED).putLong(answer.tag);
      return answer.listener;
    }
    state.put(AWAITED);
    return pending.future;
  }

  @Override
  public void onPacked(Send send) {
    synchronized (producer) {
      unanswered.onPacked((PendingSend) send);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // It is what pack() returned.
  public Send unpack(byte[] record, Object kept, ByteBuffer state) {
    MessageId id = new MessageId(producer.id(), state.getLong(), state.getLong());
    PendingSend pending = new PendingSend(producer, id, record);
    pending.admission = state.getLong();
    pending.future =
        state.get() == LISTENED
            ? new ListenedAnswer((SendListener) kept, state.getLong())
            : (CompletableFuture<MessageId>) kept;
    pending.isAccepted = true;
    pending.isInCore = true;
    synchronized (producer) {
      pending.holdsRoom = true;
      unanswered.onUnpacked(pending);
    }
    return pending;
  }
}
