package dev.braid.broker.cluster;

import dev.braid.broker.lane.RowKeys;
import dev.braid.protocol.wire.Reply;

/**
 * Where the replies to one client go: down its own connection, or back through the node that relays
 * for it.
 */
public interface Client {
  void send(Reply reply);

  /** The same, but other clients' replies may be written first. */
  default void sendLast(Reply reply) {
    send(reply);
  }

  /** False once it has gone, or while it is not keeping up with what it is sent. */
  default boolean isWritable() {
    return true;
  }

  /** Does work for it that was put off, in its principal's turn and at that principal's expense. */
  default void runInTurn(Runnable work) {
    work.run();
  }

  /** How long a relay kept the request in hand, at most. */
  default int relayMillis() {
    return 0;
  }

  /** See {@link RowKeys}. */
  default long rowKey() {
    return RowKeys.NONE;
  }

  /** Empty where anyone may do anything. */
  default String principal() {
    return "";
  }

  /** Its named producer's; or empty, as it is behind a relay before format 6. */
  default String claimedName() {
    return "";
  }

  default boolean isOpen() {
    return true;
  }

  /** Whether it has just said that a slow reply, from any node, is still reaching it. */
  default boolean isReceiving() {
    return false;
  }
}
