package dev.braid.broker.cluster;

/**
 * Takes a log's messages to its node. No call waits, and whatever is handed over must never change.
 * A message for a peer may be dropped.
 */
public interface Outbox {
  void send(int node, PeerMessage message);

  /** See {@link Peers#sendToLeader}. */
  void sendToLeader(PeerMessage.ToLeader message);

  /** There is news that should not wait for the next heartbeat. */
  void beatSoon();

  /** Sends a heartbeat to this node too, which answers with what it knows. */
  void beatTo(int node);

  /** See {@link LinearizableReads#await}. Either task runs on the log's loop. */
  void awaitCurrentMetadata(Runnable proceed, Runnable giveUp);
}
