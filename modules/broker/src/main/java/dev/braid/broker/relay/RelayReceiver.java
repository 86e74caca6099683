package dev.braid.broker.relay;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The receiving end of a {@link RelaySender}. Each batch waits in its principal's queue for the
 * loop, as that principal's direct requests do. Once handled it is reported as taken, which makes
 * room in its stream's window and shows that this node is alive.
 */
public final class RelayReceiver {
  /** A report waits this long for a reply whose packet it can share. */
  private static final long REPORT_NANOS = 5 * Clock.MILLISECOND;

  private final NodeContext node;
  private final Loop loop;
  private final Connection connection;
  private final BiConsumer<ReplyTarget, Request> handler;

  /** The weight that has been handled and not yet reported, by principal. */
  private final Map<String, Integer> unreported = new LinkedHashMap<>();

  private long unreportedSince;
  private boolean timerSet;

  public RelayReceiver(
      NodeContext node, Connection connection, BiConsumer<ReplyTarget, Request> handler) {
    this.node = node;
    this.loop = node.loop();
    this.connection = connection;
    this.handler = handler;
  }

  static Reply goodbye(MalformedException e) {
    return new Reply.Goodbye(
        new Problem(ErrorCode.MALFORMED, "a malformed frame: " + e.getMessage()));
  }

  public void onRelayed(PeerMessage.Relayed batch) {
    int weight = 0;
    for (PeerMessage.Relayed.Item item : batch.requests()) {
      weight += RelayStream.weigh(item);
    }
    if (weight > 0) { // Otherwise it is a keepalive.
      MemoryAccount memory = node.memoryOf(batch.principal());
      loop.executeFor(memory, weight, new Batch(batch, memory, weight));
    }
  }

  private final class Batch implements Runnable {
    private final PeerMessage.Relayed relayed;
    private final MemoryAccount memory;
    private final int weight;

    Batch(PeerMessage.Relayed relayed, MemoryAccount memory, int weight) {
      this.memory = memory;
      this.relayed = relayed;
      this.weight = weight;
    }

    @Override
    public void run() {
      onTaken(relayed.principal(), weight);
      for (PeerMessage.Relayed.Item item : relayed.requests()) {
        ReplyTarget client = new Client(memory, item.client(), item.lingered());
        try {
          handler.accept(client, Request.CODEC.decode(item.request()));
        } catch (MalformedException e) {
          client.send(goodbye(e)); // The client's fault must not cost the relay its connection.
        }
      }
    }
  }

  private void onTaken(String principal, int weight) {
    unreportedSince = unreported.isEmpty() ? loop.nanos() : unreportedSince;
    if (unreported.merge(principal, weight, Integer::sum) >= RelayStream.BATCH_WEIGHT) {
      report();
    } else if (!timerSet) {
      reportWhenDue();
    }
  }

  private void reportWhenDue() {
    long untilDue = unreportedSince + REPORT_NANOS - loop.nanos();
    timerSet = !unreported.isEmpty() && untilDue > 0;
    if (timerSet) {
      loop.schedule(untilDue, this::reportWhenDue);
    } else {
      report();
    }
  }

  private void report() {
    if (!unreported.isEmpty()) {
      unreported.forEach((principal, weight) -> send(new PeerMessage.Taken(principal, weight)));
      unreported.clear();
    }
  }

  private void send(PeerMessage message) {
    connection.send(PeerMessage.CODEC.encode(message));
  }

  private final class Client implements ReplyTarget {
    private final MemoryAccount memory;
    private final long id;
    private final boolean lingered;

    Client(MemoryAccount memory, long id, boolean lingered) {
      this.memory = memory;
      this.id = id;
      this.lingered = lingered;
    }

    @Override
    public void send(Reply reply) {
      report();
      RelayReceiver.this.send(new PeerMessage.RelayedBack(id, lingered, Reply.CODEC.encode(reply)));
    }

    @Override
    public MemoryAccount memory() {
      return memory;
    }
  }
}
