package dev.braid.sim.crowd;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Network;
import dev.braid.protocol.wire.Problem;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;

/**
 * A crowd's producers and workers, and what they have seen.
 *
 * <p>A producer is several cores with one {@link ProducerBudget}. So on 30 brokers it has the 32 or
 * so connections that it has on 300, and the same rate on each connection, log and lane.
 */
final class CrowdClients {
  /** The keys that begin so have their latencies left out. */
  static final String SALE = "sale";

  private static final String TOPIC = "payments";
  private static final String GROUP = "ledger";
  private static final int CONNECTIONS = 32;

  final Latencies acks = new Latencies();
  final Latencies deliveries = new Latencies();
  long sent;
  long saved;
  long failed;
  long handled;

  private final World world;
  private final List<ProducerCore> cores = new ArrayList<>();

  /** From the oldest that is unanswered. */
  private final Queue<Payment> payments = new ArrayDeque<>();

  private int ready;

  /** Returns once all have joined. */
  CrowdClients(SimCluster cluster, List<Machine> machines, CrowdOptions options) {
    world = cluster.world();
    cluster.admin().createTopic(TOPIC, options.lanes, TopicSettings.DEFAULT);
    var _ = cluster.group(TOPIC, GROUP);
    var contact =
        new Contact(cluster.nodes().stream().map(it -> it.machine().address()).toList(), "");
    for (int index = 0; index < machines.size(); index++) {
      Host host = machines.get(index).boot();
      MapFetcher maps = new MapFetcher(host, contact);
      for (int i = index; i < options.producers(); i += machines.size()) {
        startProducer(host, index, contact, maps, options);
      }
      for (int i = index; i < options.workers(); i += machines.size()) {
        startWorker(host, contact, i + 1);
      }
    }
    cluster.await("all have joined", () -> ready == cores.size() + options.workers());
  }

  private record Numbered(Network network, OptionalInt machineNumber) implements Network {
    @Override
    public Connection connect(Address address, Connection.Listener listener) {
      return network.connect(address, listener);
    }
  }

  /** Each of its cores stands for other districts, so it has a machine number of its own. */
  private void startProducer(
      Host host, int machine, Contact contact, MapFetcher maps, CrowdOptions options) {
    ProducerBudget budget = new ProducerBudget(options.districts);
    for (int i = 0; i * options.districts < CONNECTIONS; i++) {
      OptionalInt number =
          options.unshared
              ? OptionalInt.empty()
              : OptionalInt.of(machine + i * CrowdOptions.LOAD_MACHINES);
      Host numbered = new Host(host.loop(), new Numbered(host.network(), number), host.random());
      var core = new ProducerCore(numbered, contact, TOPIC, budget);
      cores.add(core);
      host.loop().execute(() -> core.start(maps, Runnable::run, 60 * SECOND, _ -> ready++));
    }
  }

  private void startWorker(Host host, Contact contact, int id) {
    Ledger ledger = new Ledger(host);
    var spec =
        new WorkerCore.Spec(
            id, "w" + id, TOPIC, GROUP, GroupSettings.DEFAULT, SimWorker.limits(64, 1));
    ledger.core = new WorkerCore(host, contact, spec, ledger);
    host.loop().execute(() -> ledger.core.start(60 * SECOND, () -> ready++));
  }

  /** From any producer that is awake, for any order. */
  void send(String key, double awakeShare, Dice dice) {
    int core;
    do {
      core = dice.nextInt(cores.size());
    } while (core % 100 >= 100 * awakeShare);
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(world.now()).array();
    Message message = Message.of(key, Integer.toString(dice.nextInt(1 << 20), 32), value);
    var payment =
        new Payment(Records.encode(new MessageId(core + 1, sent++), message), key.startsWith(SALE));
    payments.add(payment);
    cores.get(core).send(payment);
  }

  long oldestUnansweredMillis() {
    return payments.isEmpty() ? 0 : (world.now() - payments.element().began) / MILLISECOND;
  }

  long redirects() {
    return cores.stream().mapToLong(ProducerCore::redirects).sum();
  }

  private final class Payment extends Send {
    final long began = world.now();
    final boolean ofSale;
    boolean answered;

    Payment(byte[] record, boolean ofSale) {
      super(record, Long.MAX_VALUE / 2);
      this.ofSale = ofSale;
    }

    @Override
    protected void saved() {
      saved++;
      if (!ofSale) {
        acks.add(world.now() - began);
      }
      onAnswered();
    }

    @Override
    protected void failed(String reason) {
      failed++;
      onAnswered();
    }

    private void onAnswered() {
      answered = true;
      while (!payments.isEmpty() && payments.element().answered) {
        payments.remove();
      }
    }
  }

  /** Takes 20 µs for a message. */
  private final class Ledger implements WorkerCore.Owner {
    final Host host;
    WorkerCore core;
    boolean woken;

    Ledger(Host host) {
      this.host = host;
    }

    @Override
    public void wake() {
      if (!woken) {
        woken = true;
        host.loop().execute(this::work);
      }
    }

    private void work() {
      HandlerCall call = core.inbox().begin();
      woken = call != null;
      if (woken) {
        for (Delivery delivery : call.deliveries()) {
          handled++;
          if (!delivery.message().key().startsWith(SALE)) {
            deliveries.add(world.now() - ByteBuffer.wrap(delivery.message().value()).getLong());
          }
        }
        Runnable end =
            () -> {
              var _ = core.inbox().succeed(call);
              work();
            };
        host.loop().schedule(20_000L * call.deliveries().size(), end);
      }
    }

    @Override
    public void onStopped(Optional<Problem> problem) {
      throw new AssertionError("a worker stopped: " + problem);
    }
  }
}
