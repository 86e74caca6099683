package dev.braid.client;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;

/**
 * Hears how sends end, in the place of their futures. One listener serves any number of sends, and
 * tells them apart by the tags that were given to {@link Producer#send(Message, SendListener,
 * long)}.
 *
 * <p>It is called where and when a future's callbacks would run: on a shared thread, which it must
 * not block, and in the order of a sub-key's sends. What it throws is logged, and changes nothing.
 */
public interface SendListener {
  /** The message is synced on a majority of its lane's replicas. */
  void onSaved(long tag, MessageId id);

  /**
   * The send has failed, and its sub-key is paused. Pass the failure to {@link Producer#resend},
   * whose outcome comes here too, or give it up with {@link Producer#resume}.
   */
  void onFailed(long tag, Message message, SendException failure);
}
