package dev.braid.broker.relay;

import dev.braid.broker.cluster.PeerMessage.Relayed;
import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One principal's requests from a relay to one node. As in HTTP/2, each stream on the connection
 * has its own queue and flow-control window, so a principal's backlog delays only that principal.
 */
final class RelayStream {
  /** A batch is one frame, and one task in its principal's queue at the other node. */
  static final int BATCH_WEIGHT = 16 << 10;

  /** What a request costs beyond its bytes, so that tiny ones are bounded too. */
  private static final int REQUEST_WEIGHT = 256;

  private static final int MAX_QUEUED_WEIGHT = 2 << 20;

  /** Once the oldest has waited this long, new requests are refused, before it would be resent. */
  private static final long MAX_QUEUED_NANOS = Clock.SECOND;

  private record Queued(Relayed.Item item, long since) {}

  final String principal;
  final RelayWindow window = new RelayWindow();
  private final ArrayDeque<Queued> queue = new ArrayDeque<>();
  private long queuedWeight;

  /** Whether it is in its sender's round robin. */
  boolean scheduled;

  /** When its window last ceased to be empty. */
  long inFlightSince;

  /** Whether its window was over half full when the node last reported on it. */
  boolean backlogged;

  long usedAt;
  long droppedAt;

  RelayStream(String principal) {
    this.principal = principal;
  }

  /** Whether the request would exceed a frame's limit, even in a batch by itself. */
  static boolean isTooLarge(String principal, byte[] request) {
    return REQUEST_WEIGHT + request.length + 3 * principal.length() > Limits.REQUEST_BYTES;
  }

  static int weigh(Relayed.Item item) {
    return REQUEST_WEIGHT + item.request().length;
  }

  boolean isFull(long now) {
    return queuedWeight >= MAX_QUEUED_WEIGHT
        || (!queue.isEmpty() && now - queue.peek().since >= MAX_QUEUED_NANOS);
  }

  void add(Relayed.Item item, long now) {
    queue.add(new Queued(item, now));
    queuedWeight += weigh(item);
    usedAt = now;
  }

  boolean canSend() {
    return !queue.isEmpty() && window.hasRoom();
  }

  /** Whether waiting for the next flush would make its batch no better. */
  boolean hasFullBatch() {
    return queuedWeight >= Math.min(BATCH_WEIGHT, window.size() / 2);
  }

  /** Takes at least one request, and counts the batch as in flight. */
  Relayed takeBatch(long now) {
    inFlightSince = window.isEmpty() ? now : inFlightSince;
    List<Relayed.Item> items = new ArrayList<>();
    int batchWeight = 0;
    do {
      Relayed.Item item = queue.remove().item;
      items.add(item);
      batchWeight += weigh(item);
      window.onSent(now, weigh(item));
    } while (canSend() && batchWeight + weigh(queue.peek().item) <= BATCH_WEIGHT);
    queuedWeight -= batchWeight;
    return new Relayed(principal, items);
  }

  /** What it holds of the relay's budget. */
  long heldWeight() {
    return queuedWeight + window.inFlight();
  }
}
