package dev.braid.broker.intake;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lead.Proposals;
import dev.braid.protocol.wire.AppendsReader;
import java.util.ArrayList;
import java.util.List;

/** A validated frame of appends, and what it may take of this node's time and memory. */
public final class ArrivingFrame {
  /** A redirect is dear, and other clients wait while a frame is dealt with. */
  private static final int MOST_REDIRECTS = 32;

  /** One step of a meter, and a busy relay's tick. */
  private static final int PROMPT_MILLIS = 10;

  final Client client;
  final AppendsReader in;
  long redirectsLeft = MOST_REDIRECTS;

  /** The reader's count at the last append that was metered as it tried to join a run. */
  int meteredCount;

  private final List<Proposals.Pending> prompt = new ArrayList<>();
  private final List<Proposals.Pending> deferred = new ArrayList<>();

  public ArrivingFrame(Client client, AppendsReader in) {
    this.client = client;
    this.in = in;
  }

  public Client client() {
    return client;
  }

  /** It is at the first append that has yet to be dealt with. */
  public AppendsReader reader() {
    return in;
  }

  /** Whether the append in hand was kept for no time to speak of on its way. */
  boolean isPrompt() {
    return in.leftMillis() != 0 && in.waitedMillis() + client.relayMillis() <= PROMPT_MILLIS;
  }

  void onQueued(Proposals.Pending append, boolean isDeferred) {
    (isDeferred ? deferred : prompt).add(append);
  }

  /** One log has taken its appends. Those that are deferred may wait long after the rest. */
  void onLogDone() {
    detachUnlessMost(prompt);
    detachUnlessMost(deferred);
  }

  /** A log's limits count only records, so those keep the frame's array only if they fill it. */
  private void detachUnlessMost(List<Proposals.Pending> appends) {
    long countedBytes = 0;
    for (Proposals.Pending append : appends) {
      countedBytes += append.length + Proposals.OVERHEAD_BYTES; // Those that joined it are copies.
    }
    int arrayBytes = in.bytes().length;
    if (countedBytes < arrayBytes - arrayBytes / 8) {
      appends.forEach(Proposals.Pending::detach);
    }
    appends.clear();
  }
}
