package dev.braid.server;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.broker.node.Broker;
import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.client.core.Link;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.server.logging.Logging;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Plays a small sale, a late group's backlog and a hand-over of the lead, on a simulated cluster. A
 * node's first real split comes at its busiest moment, and loading and linking that code then
 * stalled its loop for 100 ms.
 */
final class SaleRehearsal {
  /** A method is compiled once it has run about half this often. */
  private static final int CROWD = 512;

  private static final String TOPIC = "rehearsal";
  private static final int NODES = 3;
  private static final int WORKERS = 3;
  private static final long COST_NANOS = 5 * Clock.MILLISECOND;
  private static final long PATIENCE_NANOS = 10 * Clock.SECOND;
  private static final LogSettings LOG_SETTINGS =
      new LogSettings(8 << 10, 1_024, 2 << 10, 100 << 20, 4 << 20, false);
  private static final Tuning TUNING =
      new Tuning(1, 10_000_000, 80_000, 40 << 20, 500, 120_000, 30_000, 0);

  private final World world = new World(1);
  private final List<Broker> brokers = new ArrayList<>();
  private final Host clients = world.machine("clients").boot();
  private final Contact contact;
  private final Runnable betweenSteps;
  private long sent;
  private long handled;
  private long hired;
  private int refused;

  SaleRehearsal(Runnable betweenSteps) {
    this.betweenSteps = betweenSteps;
    List<Machine> machines =
        IntStream.rangeClosed(1, NODES).mapToObj(id -> world.machine("node-" + id)).toList();
    contact = new Contact(machines.stream().map(Machine::address).toList(), "");
    for (Machine machine : machines) {
      NodeInfo self = new NodeInfo(brokers.size() + 1, machine.address(), "", machine.toString());
      brokers.add(
          new Broker(
              machine.boot(),
              machine.disk(),
              new BrokerSettings(self, contact.seeds(), NODES, LOG_SETTINGS, TUNING)));
      machine.listen(brokers.getLast());
      brokers.getLast().start();
    }
  }

  static void playUnheard(Runnable betweenSteps) {
    betweenSteps.run();
    Logging.silently( // The log must not tell of nodes and splits that are not real.
        () -> new SaleRehearsal(betweenSteps).play());
  }

  /** The small sale has one producer to tell of its split, and a real one has thousands. */
  private void refuseCrowd(LaneInfo sealed) {
    int leader =
        brokers.getFirst().view().logs().stream()
            .filter(it -> it.id() == sealed.log())
            .findAny()
            .orElseThrow()
            .leader();
    Link link =
        new Link(
            clients,
            contact,
            0,
            leader,
            contact.seeds().get(leader - 1),
            new Link.Listener() {
              @Override
              public void onReply(Link from, Reply reply) {
                refused +=
                    reply instanceof Reply.Refused it && it.refusal() instanceof Refusal.Sealed
                        ? 1
                        : 0;
              }

              @Override
              public void onLost(Link lost) {}
            });
    for (int i = 0; i < CROWD; i++) {
      byte[] record = Records.encode(2L + i, 0, 0, Message.of("hot", "order", new byte[0]));
      link.send(
          new AppendsWriter(sealed.topic())
              .add(sealed.id(), 0, 0, 0, 0, 0, false, 0, null, record, 0, record.length)
              .finishRequest());
    }
    runUntil(() -> refused == CROWD);
    check(refused == CROWD, "the crowd is told of the split");
  }

  /** Returns the cluster as the rehearsal leaves it. */
  ClusterView play() {
    Call.start(
        clients,
        contact,
        new Operation.CreateTopic(TOPIC, 1, TopicSettings.DEFAULT),
        PATIENCE_NANOS,
        created -> {});
    runUntil(() -> brokers.getFirst().view().topic(TOPIC).isPresent());
    hire("prompt");
    ProducerCore producer = new ProducerCore(clients, contact, TOPIC, new ProducerBudget(NODES));
    producer.start(PATIENCE_NANOS, problem -> {});
    for (int i = 0; i < 100; i++) {
      send(producer, "quiet-" + i, 40 * Clock.MILLISECOND);
    }
    LaneInfo parent = brokers.getFirst().view().lanes().getFirst();
    for (int i = 0; i < 400; i++) {
      send(producer, "hot", Clock.MILLISECOND / 4);
    }
    refuseCrowd(parent);
    runUntilSealed(Seal.Kind.MERGE);
    moveALane();
    hire("late");
    runUntil(() -> handled >= 2 * sent);
    handOver(producer);
    return brokers.getFirst().view();
  }

  private void moveALane() {
    ClusterView view = brokers.getFirst().view();
    LaneInfo lane = view.openLanes(view.topic(TOPIC).orElseThrow().id()).getFirst();
    Operation move = new Operation.MoveLane(lane.id(), lane.log() % NODES + 1);
    Call.start(clients, contact, move, PATIENCE_NANOS, moved -> {});
    runUntilSealed(Seal.Kind.MOVE);
  }

  private void runUntilSealed(Seal.Kind kind) {
    runUntil(() -> brokers.getFirst().view().seals().stream().anyMatch(it -> it.kind() == kind));
  }

  /** The first node is given every log, under load, as one that has restarted is given its own. */
  private void handOver(ProducerCore producer) {
    for (Broker broker : brokers.subList(1, NODES)) {
      broker.stop(() -> {});
      for (int i = 0; i < 40; i++) {
        send(producer, "quiet-" + i, 10 * Clock.MILLISECOND);
      }
    }
    var _ = brokers.getFirst().report();
  }

  private void runUntil(BooleanSupplier condition) {
    world.runUntil(
        () -> {
          betweenSteps.run();
          return condition.getAsBoolean();
        },
        PATIENCE_NANOS);
  }

  private void hire(String group) {
    for (int i = 0; i < WORKERS; i++) {
      new Reader(++hired, group).core.start(PATIENCE_NANOS, () -> {});
    }
  }

  private void send(ProducerCore producer, String key, long pauseNanos) {
    Message message = Message.of(key, "order-" + sent, new byte[64]);
    producer.send(
        new Send(Records.encode(1, sent++, 0, message), Long.MAX_VALUE) {
          @Override
          protected void saved() {}

          @Override
          protected void failed(String reason) {}
        });
    world.runFor(pauseNanos);
    betweenSteps.run();
  }

  /** A slow worker. */
  private final class Reader implements WorkerCore.Owner {
    final WorkerCore core;

    Reader(long id, String group) {
      core =
          new WorkerCore(
              clients,
              contact,
              new WorkerCore.Spec(
                  id,
                  "",
                  TOPIC,
                  group,
                  GroupSettings.DEFAULT,
                  new HandlerLimits(1, 1, PATIENCE_NANOS, 4 << 20)),
              this);
    }

    @Override
    public void wake() {
      HandlerCall call = core.inbox().begin();
      if (call != null) {
        clients.loop().schedule(COST_NANOS, () -> end(call));
      }
    }

    private void end(HandlerCall call) {
      handled++;
      core.inbox().succeed(call);
      wake();
    }

    @Override
    public void onStopped(Optional<Problem> problem) {}
  }
}
