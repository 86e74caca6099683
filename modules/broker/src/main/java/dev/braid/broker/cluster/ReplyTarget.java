package dev.braid.broker.cluster;

import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.wire.Reply;
import java.util.function.Consumer;

/**
 * Where the replies to one client go: down its own connection, or back through the node that relays
 * for it.
 */
public interface ReplyTarget {
  /** A target that has no connection of its own, and is always writable. */
  static ReplyTarget of(MemoryAccount memory, Consumer<Reply> replies) {
    return new ReplyTarget() {
      @Override
      public void send(Reply reply) {
        replies.accept(reply);
      }

      @Override
      public MemoryAccount memory() {
        return memory;
      }
    };
  }

  void send(Reply reply);

  /**
   * The account of the client's principal, which is charged for the memory that its requests hold.
   */
  MemoryAccount memory();

  /** False once the client has disconnected, or while its connection is under backpressure. */
  default boolean isWritable() {
    return true;
  }

  default boolean isOpen() {
    return true;
  }
}
