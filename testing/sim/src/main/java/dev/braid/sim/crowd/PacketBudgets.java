package dev.braid.sim.crowd;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Gives each machine so many packets a second, each way, and charges it for what TCP would send: a
 * packet for the frames of one instant, and a bare acknowledgement if nothing goes back in 40 ms.
 * Packets queue, and are never dropped.
 */
final class PacketBudgets implements SimNetwork.Tap {
  private static final long DELAYED_ACK_NANOS = 40 * MILLISECOND;

  private static final int WHEEL_MILLIS = 1 << 16;

  /** A connection sends no more packets in a round trip. Further frames share them. */
  private static final int WINDOW_PACKETS = 32;

  /** One machine's two queues. */
  static final class Port {
    /** Null unless its loop is stalled with its packets. */
    Machine loop;

    double packetsPerSecond;
    double stolen;
    long meanStallNanos;
    long extraNanos;
    long in;
    long out;
    private long inFreeAt;
    private long outFreeAt;

    long queueNanos(long now) {
      return Math.max(0, Math.max(inFreeAt, outFreeAt) - now);
    }
  }

  /** One direction of a connection. */
  private static final class Way {
    Port from;
    Port to;
    Way back;
    long leavesAt = -SECOND;
    long arrivesAt;
    long queuedNanos;

    /** When the oldest packet that is not acknowledged arrives; 0 if there is none. */
    long unackedAt;

    /** The first frame of its latest packet. */
    SimNetwork.Frame latest;
  }

  private final World world;
  private final Dice dice;
  private final long latencyNanos;
  private final long meanStallNanos;
  private final FrameKinds kinds;
  private final IdentityHashMap<Machine, Port> ports = new IdentityHashMap<>();
  private final List<Port> all = new ArrayList<>();
  private final List<Way> ways = new ArrayList<>();
  private final List<List<Way>> acksDue = new ArrayList<>();
  private long millis;

  /** The share of its budget that every machine has just now. */
  double warmth = 1_000;

  long dials;

  PacketBudgets(World world, CrowdOptions options, FrameKinds kinds) {
    this.world = world;
    this.dice = world.dice().fork();
    this.latencyNanos = (long) (options.latencyMillis * MILLISECOND);
    this.meanStallNanos = (long) (options.stallMillis * MILLISECOND);
    this.kinds = kinds;
    while (acksDue.size() < WHEEL_MILLIS) {
      acksDue.add(new ArrayList<>());
    }
    millis = world.now() / MILLISECOND;
    world.network().latency(latencyNanos);
    world.network().tap(this);
    tick();
  }

  Port add(Machine machine, double packetsPerSecond, double stolen) {
    Port port = new Port();
    port.packetsPerSecond = packetsPerSecond;
    port.stolen = stolen;
    port.meanStallNanos = meanStallNanos;
    ports.put(machine, port);
    all.add(port);
    return port;
  }

  @Override
  public long onSend(SimNetwork.Frame frame) {
    Way way = wayOf(frame);
    if (way == null) {
      return 0;
    }
    long now = world.now();
    if (now > way.leavesAt) {
      long trip = 2 * latencyNanos + way.queuedNanos + way.back.queuedNanos;
      way.leavesAt = Math.max(now, way.leavesAt + trip / WINDOW_PACKETS);
      way.latest = frame;
      kinds.count("packet ", frame);
      way.queuedNanos = pass(way);
      way.arrivesAt = way.leavesAt + way.queuedNanos + latencyNanos;
      if (way.unackedAt == 0) {
        awaitAck(way);
      }
      if (way.back.unackedAt != 0 && way.back.unackedAt <= now) {
        onAcked(way.back);
      }
    }
    return Math.max(0, way.arrivesAt - latencyNanos - now);
  }

  private Way wayOf(SimNetwork.Frame frame) {
    int number = (int) frame.connection();
    while (ways.size() <= number) {
      ways.add(null);
    }
    Port from = ports.get(frame.from());
    Way way = ways.get(number);
    if (way == null) {
      Port to = ports.get(frame.to());
      if (from == null || to == null) {
        return null;
      }
      way = new Way();
      way.back = new Way();
      way.back.back = way;
      way.from = way.back.to = from;
      way.to = way.back.from = to;
      ways.set(number, way);
      dials++;
      var _ = pass(way) + pass(way.back) + pass(way); // The handshake.
    }
    return way.from == from ? way : way.back;
  }

  /** Charges for one packet each way. */
  void exchange(Port one, Port other) {
    var _ = pass(one, other) + pass(other, one);
  }

  private long pass(Way way) {
    return pass(way.from, way.to);
  }

  /** Both queues are joined as the packet is sent, as in {@code Bottleneck}. */
  private long pass(Port from, Port to) {
    long now = world.now();
    from.out++;
    to.in++;
    from.outFreeAt = Math.max(from.outFreeAt, now) + costAt(from);
    to.inFreeAt = Math.max(to.inFreeAt, now) + costAt(to);
    return from.outFreeAt - now + from.extraNanos + to.inFreeAt - now + to.extraNanos;
  }

  private long costAt(Port port) {
    return (long) (SECOND / (port.packetsPerSecond * warmth));
  }

  private void awaitAck(Way way) {
    way.unackedAt = way.arrivesAt;
    long due = (way.unackedAt + DELAYED_ACK_NANOS) / MILLISECOND + 1;
    acksDue.get((int) (due % WHEEL_MILLIS)).add(way);
  }

  private void onAcked(Way way) {
    way.unackedAt = 0;
    if (way.arrivesAt > world.now()) {
      awaitAck(way);
    }
  }

  private void tick() {
    long now = world.now();
    for (Way way : acksDue.set((int) (millis++ % WHEEL_MILLIS), new ArrayList<>())) {
      if (way.unackedAt != 0 && way.unackedAt + DELAYED_ACK_NANOS <= now) {
        kinds.count("bare TCP ack of ", way.latest);
        var _ = pass(way.back);
        onAcked(way);
      }
    }
    for (Port port : all) {
      if (dice.chance(port.stolen * MILLISECOND / port.meanStallNanos)) {
        long stall = (long) (-port.meanStallNanos * StrictMath.log(1 - dice.nextDouble()));
        port.inFreeAt = Math.max(port.inFreeAt, now) + stall;
        port.outFreeAt = Math.max(port.outFreeAt, now) + stall;
        if (port.loop != null) {
          port.loop.stall(stall);
        }
      }
    }
    world.after(MILLISECOND, this::tick);
  }
}
