package dev.braid.broker.replica;

import dev.braid.broker.cluster.Client;
import dev.braid.protocol.wire.Reply;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Makes the clients that another loop uses in place of the node's. Their replies take that loop's
 * queue to the node. Its own methods run on the node's loop, and a stand-in's on the other.
 *
 * <p>A producer's stand-in is as its client was at one request, and nobody keeps it. A worker's
 * lasts as long as its connection, and follows it.
 */
final class StandIns {
  /** With so much of its pages in the queue, a worker is not writable. */
  private static final long WORKER_QUEUED_BYTES = 4 << 20;

  /**
   * With so much in all, none is. Other replies answer requests, which a slow node does not read.
   */
  private static final long QUEUED_BYTES = 8 << 20;

  private final Executor toLogs;
  private final Executor toNode;
  private final QueuedPages queued = new QueuedPages();
  private final Map<Client, OfWorker> workers = new HashMap<>();

  /** Those that are unwritable or receiving, either of which may end with no word. */
  private final Set<OfWorker> watched = new LinkedHashSet<>();

  /** A log joins its answers to requests in a row, if they have the same client. Or null. */
  private StandIn last;

  StandIns(Executor toLogs, Executor toNode) {
    this.toLogs = toLogs;
    this.toNode = toNode;
  }

  /** For the request in hand. */
  Client ofProducer(Client client) {
    if (last == null || !last.isAs(client)) {
      last = new StandIn(client);
    }
    return last;
  }

  /** Always the same one, until it has closed. */
  Client ofWorker(Client client) {
    OfWorker worker = workers.computeIfAbsent(client, OfWorker::new);
    worker.follow();
    return worker;
  }

  /** It may be any client, and need not have changed. */
  void onChanged(Client client) {
    OfWorker worker = client.isOpen() ? workers.get(client) : workers.remove(client);
    if (worker != null) {
      worker.follow();
    }
  }

  void tick() {
    if (!watched.isEmpty()) {
      watched.removeIf(it -> !it.copyState());
    }
  }

  /** Each figure has one writer. */
  private static final class QueuedPages {
    /** The loop's. */
    private long addedBytes;

    private volatile long removedBytes;

    long bytes() {
      return addedBytes - removedBytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the node's loop removes.
    void remove(int bytes) {
      removedBytes += bytes;
    }
  }

  private record Send(Client to, Reply reply, boolean isLast) implements Runnable {
    @Override
    public void run() {
      if (isLast) {
        to.sendLast(reply);
      } else {
        to.send(reply);
      }
    }
  }

  private record SendPage(OfWorker to, Reply.Deliver page) implements Runnable {
    @Override
    public void run() {
      to.passOn(page);
    }
  }

  private class StandIn implements Client {
    /** Only the node's loop may call it. */
    final Client client;

    private final long rowKey;
    private final int relayMillis;
    private final String principal;
    private final String claimedName;
    private final boolean wasWritable;

    StandIn(Client client) {
      this.client = client;
      this.rowKey = client.rowKey();
      this.relayMillis = client.relayMillis();
      this.principal = client.principal();
      this.claimedName = client.claimedName();
      this.wasWritable = client.isWritable();
    }

    boolean isAs(Client now) {
      return now == client
          && now.rowKey() == rowKey
          && now.relayMillis() == relayMillis
          && now.principal().equals(principal)
          && now.claimedName().equals(claimedName)
          && now.isWritable() == wasWritable;
    }

    @Override
    public void send(Reply reply) {
      toNode.execute(new Send(client, reply, false));
    }

    @Override
    public void sendLast(Reply reply) {
      toNode.execute(new Send(client, reply, true));
    }

    @Override
    public void runInTurn(Runnable work) {
      toNode.execute(() -> client.runInTurn(() -> toLogs.execute(work)));
    }

    @Override
    public long rowKey() {
      return rowKey;
    }

    @Override
    public int relayMillis() {
      return relayMillis;
    }

    @Override
    public String principal() {
      return principal;
    }

    @Override
    public String claimedName() {
      return claimedName;
    }

    @Override
    public boolean isWritable() {
      return wasWritable;
    }
  }

  private final class OfWorker extends StandIn {
    private final QueuedPages own = new QueuedPages();
    private volatile boolean isOpen;
    private volatile boolean isWritable;
    private volatile boolean isReceiving;

    OfWorker(Client client) {
      super(client);
    }

    /** On the node's loop, as are the next two. */
    void follow() {
      if (copyState()) {
        watched.add(this);
      }
    }

    /** Returns whether it must be watched. */
    boolean copyState() {
      isOpen = client.isOpen();
      isWritable = client.isWritable();
      isReceiving = client.isReceiving();
      return isOpen && (!isWritable || isReceiving);
    }

    /** The connection counts the page before the queue stops counting it. */
    void passOn(Reply.Deliver page) {
      client.send(page);
      follow();
      own.remove(bytesOf(page));
      queued.remove(bytesOf(page));
    }

    @Override
    public void send(Reply reply) {
      if (reply instanceof Reply.Deliver page) {
        own.addedBytes += bytesOf(page);
        queued.addedBytes += bytesOf(page);
        toNode.execute(new SendPage(this, page));
      } else {
        super.send(reply);
      }
    }

    private static int bytesOf(Reply.Deliver page) {
      return page.page().items().length;
    }

    @Override
    public boolean isWritable() {
      return own.bytes() < WORKER_QUEUED_BYTES && queued.bytes() < QUEUED_BYTES && isWritable;
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public boolean isReceiving() {
      return isReceiving;
    }
  }
}
