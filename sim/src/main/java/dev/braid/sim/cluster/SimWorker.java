package dev.braid.sim.cluster;

import dev.braid.client.core.Contact;
import dev.braid.client.core.WorkerCore;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.sim.check.Leases;
import dev.braid.sim.check.Sent;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The real worker logic on a machine of its own. Its handler takes simulated time: a turn runs at
 * once, and the next does not start until the turn's time has passed.
 */
public final class SimWorker {
  private static final long HANDLER_TIMEOUT_NANOS = 30 * Clock.SECOND;
  private static final long JOIN_NANOS = 60 * Clock.SECOND;
  private static final int BUFFER_BYTES = 8 << 20;

  private final Machine machine;
  private final Loop loop;
  private final SimGroup group;
  private final WorkerCore core;
  private final Leases.Holder holder;
  private final HandlerThread thread = new HandlerThread();
  private final List<Sent> handled = new ArrayList<>();
  private Predicate<Delivery> accepts = delivery -> true;
  private long costNanos = 20_000;
  private boolean ready;
  private boolean stopped;

  SimWorker(Machine machine, Contact contact, SimGroup group) {
    Host host = machine.boot();
    this.machine = machine;
    this.loop = host.loop();
    this.group = group;
    this.holder = group.leases().join(machine.toString(), loop);
    var spec =
        new WorkerCore.Spec(
            host.random().nextLong(1, Long.MAX_VALUE),
            machine.toString(),
            group.topic(),
            group.name(),
            group.settings(),
            HANDLER_TIMEOUT_NANOS,
            BUFFER_BYTES);
    var network = new Overheard(host.network(), holder::onSent, holder::onRead);
    this.core = new WorkerCore(new Host(loop, network, host.random()), contact, spec, thread);
    loop.execute(() -> core.start(JOIN_NANOS, () -> ready = true));
  }

  /** How long the handler takes for each message. */
  public SimWorker costing(long nanos) {
    costNanos = nanos;
    return this;
  }

  /** The handler throws on the deliveries that fail this test. */
  public SimWorker accepting(Predicate<Delivery> test) {
    accepts = test;
    return this;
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
    thread.onStopped(Optional.empty());
  }

  /** Every call of its handler that returned, redeliveries too. */
  public List<Sent> handled() {
    return handled;
  }

  public boolean isReady() {
    return ready;
  }

  public boolean isStopped() {
    return stopped;
  }

  public Machine machine() {
    return machine;
  }

  /** Stands in for the thread that runs the handler, and is that thread's clock. */
  private final class HandlerThread implements WorkerCore.Owner, Clock {
    private long spentNanos;
    private boolean awake;

    @Override
    public void wake() {
      if (!awake) {
        awake = true;
        loop.execute(this::takeTurn);
      }
    }

    private void takeTurn() {
      spentNanos = 0;
      awake = !stopped && core.inbox().takeTurn(this::handle, this);
      if (awake) {
        loop.schedule(spentNanos, this::takeTurn);
      }
    }

    private boolean handle(Delivery delivery) {
      spentNanos += costNanos;
      if (!machine.isUp() || !accepts.test(delivery)) {
        return false;
      }
      Sent sent = group.onHandled(delivery);
      holder.onHandled(sent, delivery);
      handled.add(sent);
      return true;
    }

    @Override
    public void onStopped(Optional<Problem> problem) {
      stopped = true;
      holder.onEnded();
    }

    @Override
    public long nanos() {
      return loop.nanos() + spentNanos;
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis();
    }
  }
}
