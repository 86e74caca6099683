package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.replica.LogHost;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.sim.world.Dice;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * A loop for logs, apart from their node's. What passes between the two is late, by a seeded time
 * that is mostly short. The logs' timers and disk are on time meanwhile.
 */
final class LateLoop {
  private static final long TYPICAL_NANOS = 100_000;
  private static final long LONGEST_STALL_NANOS = 20 * MILLISECOND;
  private static final double STALL_CHANCE = 0.002;

  private final Loop loop;
  private final Dice dice;
  private final Queue toLogs = new Queue();
  private final Queue toNode = new Queue();
  private final Map<Client, LateClient> clients = new HashMap<>();

  LateLoop(Loop loop, Dice dice) {
    this.loop = loop;
    this.dice = dice;
  }

  /** A log has no network: it sends through its node. */
  LogHost host(Disk disk) {
    return new LogHost(new Host(loop, null, dice.fork()), disk, toLogs, toNode, this::clientFor);
  }

  /** Its logs hear nothing from their node for this long. */
  void deafen(long nanos) {
    toLogs.heldUntil = loop.nanos() + nanos;
  }

  private Client clientFor(Client client) {
    LateClient late = clients.computeIfAbsent(client, LateClient::new);
    late.rowKey = client.rowKey();
    late.relayMillis = client.relayMillis();
    return late;
  }

  /** Runs its tasks in order, and not always all that it has. */
  private final class Queue implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long heldUntil;

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        drainLater();
      }
    }

    private void drainLater() {
      boolean stalls = dice.chance(STALL_CHANCE);
      long delay =
          stalls ? dice.scale(MILLISECOND, LONGEST_STALL_NANOS) : dice.around(TYPICAL_NANOS);
      loop.schedule(Math.max(delay, heldUntil - loop.nanos()), this::drain);
    }

    private void drain() {
      int batch = dice.chance(0.1) ? dice.between(1, tasks.size()) : tasks.size();
      for (int i = 0; i < batch && loop.nanos() >= heldUntil; i++) {
        tasks.element().run();
        tasks.remove();
      }
      if (!tasks.isEmpty()) {
        drainLater();
      }
    }
  }

  /** Its replies take the queue, so what it says of its room leaves those out. */
  private final class LateClient implements Client {
    private final Client client;
    private long rowKey;
    private int relayMillis;

    LateClient(Client client) {
      this.client = client;
    }

    @Override
    public void send(Reply reply) {
      toNode.execute(() -> client.send(reply));
    }

    @Override
    public void sendLast(Reply reply) {
      toNode.execute(() -> client.sendLast(reply));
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
    public boolean isWritable() {
      return client.isWritable();
    }

    @Override
    public boolean isOpen() {
      return client.isOpen();
    }

    @Override
    public boolean isReceiving() {
      return client.isReceiving();
    }
  }
}
