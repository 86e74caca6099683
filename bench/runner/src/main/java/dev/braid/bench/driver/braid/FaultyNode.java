package dev.braid.bench.driver.braid;

import dev.braid.bench.driver.Servers;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.Network;
import dev.braid.server.Decorators;
import dev.braid.server.ServerMain;
import java.time.Duration;
import java.util.List;

/** An ordinary node, but for a disk, a network and a clock that go wrong when its input says so. */
public final class FaultyNode implements Decorators {
  /** The system property that is true if its clients may be cut off. */
  static final String CUTS_CLIENTS = "bench.cutsClients";

  private static final Duration CLOCK_ERROR = Duration.ofHours(25);

  private final Impairments impairments = new Impairments();
  private final FaultyNetwork network =
      new FaultyNetwork(impairments, Boolean.getBoolean(CUTS_CLIENTS));

  private FaultyNode() {}

  public static void main(String[] flags) {
    FaultyNode node = new FaultyNode();
    Servers.followInput(node.impairments::set);
    ServerMain.run(List.of(flags), node);
  }

  /** A node reads its wall clock only as it starts, so this fault comes with a restart. */
  @Override
  public Loop loop(Loop real) {
    return impairments.hasWrongClock() ? new WrongClock(real) : real;
  }

  private record WrongClock(Loop real) implements Loop {
    @Override
    public long wallMillis() {
      return real.wallMillis() + CLOCK_ERROR.toMillis();
    }

    @Override
    public long nanos() {
      return real.nanos();
    }

    @Override
    public void execute(Runnable task) {
      real.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      real.schedule(delayNanos, task);
    }

    @Override
    public long clientWaitNanos() {
      return real.clientWaitNanos();
    }

    @Override
    public long busyNanos() {
      return real.busyNanos();
    }

    @Override
    public List<Long> helpersBusyNanos() {
      return real.helpersBusyNanos();
    }

    @Override
    public boolean isCurrentThread() {
      return real.isCurrentThread();
    }
  }

  @Override
  public Disk disk(Disk real, Loop loop) {
    return new FaultyDisk(real, loop, impairments);
  }

  @Override
  public Network network(Network real, Loop loop) {
    return network.dialling(real);
  }

  @Override
  public Connection.Listener listener(Connection.Listener broker, Loop loop) {
    return network.accepting(broker);
  }
}
