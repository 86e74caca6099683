package dev.braid.sim.cluster;

import dev.braid.client.ForwardingHandler;
import dev.braid.client.core.Contact;
import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.OutputTopics;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.sim.check.Calls;
import dev.braid.sim.check.Leases;
import dev.braid.sim.check.Sent;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The real worker logic on a machine of its own. Each call of its handler takes simulated time. The
 * messages count as handled when the call begins, which is when a real handler's effects can start.
 */
public final class SimWorker {
  public static final long HANDLER_TIMEOUT_NANOS = 30 * Clock.SECOND;
  public static final HandlerLimits ONE_AT_A_TIME = limits(1, 1);

  private static final long WATCH_NANOS = 200 * Clock.MILLISECOND;
  private static final long JOIN_NANOS = 60 * Clock.SECOND;

  private final Machine machine;
  private final Loop loop;
  private final SimGroup group;
  private final WorkerCore core;
  private final OutputTopics outputs;
  private final Leases.Holder holder;
  private final Calls.Caller caller;
  private final long joinDeadline;
  private final Handler handler = new Handler();
  private final List<Sent> handled = new ArrayList<>();
  private Predicate<Delivery> accepts = delivery -> true;
  private Function<Delivery, Exception> errors = delivery -> new Exception("rejected");
  private Consumer<Delivery> onHandled = delivery -> {};
  private ToLongFunction<Delivery> delays = delivery -> 0;
  private ForwardingHandler forwarder;
  private Optional<Problem> problem = Optional.empty();
  private long costNanos = 20_000;
  private long callNanos;
  private long nextCallNanos;
  private boolean isChecked = true;
  private boolean ready;
  private boolean stopped;

  SimWorker(
      Machine machine,
      Contact contact,
      SimGroup group,
      HandlerLimits limits,
      OutputTopics outputs,
      long now) {
    this.outputs = outputs;
    Host host = machine.boot();
    this.machine = machine;
    this.loop = host.loop();
    this.group = group;
    this.joinDeadline = now + JOIN_NANOS;
    this.holder = group.leases().join(machine.toString(), loop);
    this.caller = group.calls().join(machine.toString(), limits.timeoutNanos());
    var spec =
        new WorkerCore.Spec(
            contact.proof().isPresent()
                ? Identities.idOf(contact.secret())
                : host.random().nextLong(1, Long.MAX_VALUE),
            machine.toString(),
            group.topic(),
            group.name(),
            group.settings(),
            limits,
            outputs);
    var network = new Overheard(host.network(), holder::onSent, holder::onRead);
    this.core = new WorkerCore(new Host(loop, network, host.random()), contact, spec, handler);
    loop.execute(() -> core.start(JOIN_NANOS, () -> ready = true));
  }

  /** Tells the checker whenever a leader could take this worker for failed. */
  void watchContactWith(List<SimNode> nodes, World world) {
    for (SimNode node : nodes) {
      if (caller.isInACall()
          && world.now() - node.machine().heardAt(machine) > Limits.LEASE_NANOS - WATCH_NANOS) {
        node.ledLogs().forEach(caller::onMissedBy);
      }
    }
    if (!stopped) {
      world.after(WATCH_NANOS, () -> watchContactWith(nodes, world));
    }
  }

  /** With the default timeout and buffer. */
  public static HandlerLimits limits(int batch, int concurrency) {
    return new HandlerLimits(batch, concurrency, HANDLER_TIMEOUT_NANOS, 32 << 20);
  }

  /** How long each call takes, beyond the time for its messages. */
  public SimWorker costingPerCall(long nanos) {
    callNanos = nanos;
    return this;
  }

  /** How much longer a call takes for having a message in it. */
  public SimWorker delaying(ToLongFunction<Delivery> nanos) {
    delays = nanos;
    return this;
  }

  /** Its next call takes this much longer. */
  public void slowNextCall(long nanos) {
    nextCallNanos = nanos;
  }

  /** The size of the pages and messages that it holds. */
  public long heldBytes() {
    return core.inbox().heldBytes();
  }

  /** How long the handler takes for each message. */
  public SimWorker costing(long nanos) {
    costNanos = nanos;
    return this;
  }

  /** The handler throws on any call with a delivery that fails this test. */
  public SimWorker accepting(Predicate<Delivery> test) {
    accepts = test;
    return this;
  }

  /** What it throws, given the first delivery of the call that it does not accept. */
  public SimWorker throwing(Function<Delivery, Exception> error) {
    errors = error;
    return this;
  }

  /** Is told of each message of each call that does not throw, as the call begins. */
  public SimWorker observedBy(Consumer<Delivery> observer) {
    onHandled = observer;
    return this;
  }

  /** Runs for each message of each call, even of one that is to throw. */
  public SimWorker forwarding(ForwardingHandler value) {
    forwarder = value;
    return this;
  }

  /** For a topic of outputs, which no producer has sent, so that the history lacks them. */
  public SimWorker unchecked() {
    isChecked = false;
    return this;
  }

  /** Why it has stopped, unless it was asked to. */
  public Optional<Problem> problem() {
    return problem;
  }

  /** Gives its slices back and stays connected, or takes work again. */
  public void setPaused(boolean paused) {
    loop.execute(() -> core.setPaused(paused));
  }

  /** Returns its slices, and stops. */
  public void leave() {
    loop.execute(core::leave);
  }

  /** Dies with its machine, so that only its leases' running out frees its slices. */
  public void crash() {
    machine.losePower();
    handler.onStopped(Optional.empty());
  }

  /** Its process ends, which closes its connections. */
  public void kill() {
    machine.kill();
    handler.onStopped(Optional.empty());
  }

  /** Every call of its handler that returned, redeliveries too. */
  public List<Sent> handled() {
    return handled;
  }

  public boolean isReady() {
    return ready;
  }

  /** When it gives up if it has not joined, in true time. */
  public long joinDeadline() {
    return joinDeadline;
  }

  public boolean isStopped() {
    return stopped;
  }

  public WorkerCore core() {
    return core;
  }

  public Machine machine() {
    return machine;
  }

  private final class Handler implements WorkerCore.Owner {
    private boolean woken;

    @Override
    public void wake() {
      if (!woken) {
        woken = true;
        loop.execute(this::beginCalls);
      }
    }

    private void beginCalls() {
      woken = false;
      HandlerCall call;
      while (!stopped && machine.isUp() && (call = core.inbox().begin()) != null) {
        run(call);
      }
    }

    private void run(HandlerCall call) {
      List<Delivery> batch = call.deliveries();
      long nanos = callNanos + nextCallNanos + batch.size() * costNanos;
      nextCallNanos = 0;
      for (Delivery delivery : batch) {
        nanos += delays.applyAsLong(delivery);
      }
      for (int i = 0; forwarder != null && i < batch.size(); i++) {
        forward(batch.get(i), outputs.collectorFor(call, i));
      }
      Runnable ended = caller.begin(batch);
      Optional<Exception> error = batch.stream().filter(accepts.negate()).findFirst().map(errors);
      if (error.isEmpty() && isChecked) {
        batch.forEach(this::record);
      }
      loop.schedule(
          nanos,
          () -> {
            ended.run();
            var _ =
                error.isEmpty() ? core.inbox().succeed(call) : core.inbox().fail(call, error.get());
            beginCalls();
          });
    }

    private void forward(Delivery delivery, OutputTopics.Collector collector) {
      try {
        forwarder.handle(delivery, collector::add);
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
      collector.keep();
    }

    private void record(Delivery delivery) {
      Sent sent = group.onHandled(delivery);
      holder.onHandled(sent, delivery);
      handled.add(sent);
      onHandled.accept(delivery);
    }

    @Override
    public void onStopped(Optional<Problem> why) {
      problem = why;
      stopped = true;
      holder.onEnded();
      caller.onStopped();
    }
  }
}
