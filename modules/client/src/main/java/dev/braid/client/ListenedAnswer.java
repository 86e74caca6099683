package dev.braid.client;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The answer to one attempt at a send that has a {@link SendListener}. To the producer it is a
 * future like any other. But nobody else holds a first attempt's, so a backlog need not keep it.
 */
final class ListenedAnswer extends CompletableFuture<MessageId> {
  private static final Logger LOG = LoggerFactory.getLogger(Producer.class);

  final SendListener listener;
  final long tag;

  /** Used only on the loop. A resend's future may be cancelled, and the listener still hears. */
  private boolean isTold;

  ListenedAnswer(SendListener listener, long tag) {
    this.listener = listener;
    this.tag = tag;
  }

  /** The future of the attempt that follows this one's. */
  static CompletableFuture<MessageId> after(CompletableFuture<MessageId> failed) {
    return failed instanceof ListenedAnswer it
        ? new ListenedAnswer(it.listener, it.tag)
        : new CompletableFuture<>();
  }

  /** It is complete before the listener hears, since that may resume or resend. */
  void give(MessageId id, Message failed, SendException failure) {
    if (failure == null) {
      Callbacks.complete(this, id);
    } else {
      Callbacks.fail(this, failure);
    }
    if (!isTold) {
      isTold = true;
      tell(id, failed, failure);
      Callbacks.dropInterrupt();
    }
  }

  private void tell(MessageId id, Message failed, SendException failure) {
    try {
      if (failure == null) {
        listener.onSaved(tag, id);
      } else {
        listener.onFailed(tag, failed, failure);
      }
    } catch (Throwable thrown) { // A future survives whatever its callbacks throw, too.
      LOG.warn("a send's listener threw, for message {}", id, thrown);
    }
  }
}
