package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.protocol.wire.Reply;

/** Asks for one grant back; on one connection, no more often than a page is resent. */
final class Revocation {
  private Client sentOn;
  private long sentAt;

  void send(Client client, long grant, long now) {
    if (client != sentOn || now - sentAt > ResendTimer.FIRST_NANOS) {
      sentOn = client;
      sentAt = now;
      client.send(new Reply.Revoke(grant));
    }
  }

  /** An assignment withdraws any request that was sent before it. */
  void onAssigned() {
    sentOn = null;
  }
}
