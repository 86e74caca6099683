package dev.braid.sim.world;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * The wires. As with TCP, a connection never loses, repeats or reorders a frame: a cut stalls it
 * until it heals or gives up. Different connections overtake each other freely.
 */
public final class SimNetwork {
  /** A frame as it is sent, on the connection with the number {@code connection}. */
  public record Frame(Machine from, Machine to, long connection, byte[] bytes) {}

  /** Sees every frame as it is sent, and may strike with any fault. */
  public interface Tap {
    /** Returns how long to hold the frame and those behind it: usually 0. */
    long onSend(Frame frame);
  }

  private record Impairment(long delayNanos, double lossChance) {}

  /** The least time in which TCP makes up for a packet that nothing follows. */
  private static final long RETRANSMISSION_NANOS = 200 * Clock.MILLISECOND;

  private final World world;
  private final Dice dice;
  private final Map<Address, Machine> machines = new LinkedHashMap<>();
  private ToIntFunction<Frame> eventsInFrame = frame -> 1;
  private Function<Frame, List<byte[]>> partsOfFrame = frame -> List.of(frame.bytes());
  private final List<BitSet> cuts = new ArrayList<>();
  private final Map<Machine, Impairment> impairments = new LinkedHashMap<>();
  private final List<BiPredicate<Machine, Machine>> blocks = new ArrayList<>();
  private final List<BiPredicate<Machine, Machine>> firewalls = new ArrayList<>();
  private List<Tap> taps = List.of();
  private long latencyNanos = 200_000;
  private double stallChance;
  private boolean backsOff;
  private int writableBytes = 1 << 20;
  private long connectionCount;

  SimNetwork(World world, Dice dice) {
    this.world = world;
    this.dice = dice;
  }

  /** The typical time that a frame takes, one way. */
  public void latency(long nanos) {
    latencyNanos = nanos;
  }

  /**
   * The chance that a frame is held up for tens or hundreds of milliseconds, as by a lost packet.
   */
  public void stallChance(double chance) {
    stallChance = chance;
  }

  /**
   * Makes a cut connection wait twice as long before each retry, as TCP does. It then stays stalled
   * for seconds after a long cut has healed.
   */
  public void backOff() {
    backsOff = true;
  }

  /** How much may be unread before a connection stops being writable. */
  public void writableBytes(int bytes) {
    writableBytes = bytes;
  }

  /** Delays all that a machine sends, and loses a share of its packets, until it is mended. */
  public void impair(Machine machine, long delayNanos, double lossChance) {
    world.say("impair " + machine + ": " + delayNanos + " ns late, and " + lossChance + " lost");
    impairments.put(machine, new Impairment(delayNanos, lossChance));
  }

  public void mend(Machine machine) {
    world.say("mend " + machine);
    impairments.remove(machine);
  }

  /** Whether one machine can dial another, and neither direction is cut or impaired. */
  public boolean isClear(Machine from, Machine to) {
    return reaches(from, to)
        && mayDial(from, to)
        && !impairments.containsKey(from)
        && !impairments.containsKey(to);
  }

  public void tap(Tap tap) {
    List<Tap> more = new ArrayList<>(taps);
    more.add(tap);
    taps = more;
  }

  /** Stops what one machine sends from reaching another. The other direction still works. */
  public void cut(Machine from, Machine to) {
    world.say("cut " + from + " -> " + to);
    cuts.get(from.index()).set(to.index());
  }

  /** Cuts both ways between two sides. Machines on neither side still reach both. */
  public void partition(Collection<Machine> left, Collection<Machine> right) {
    world.say("partition " + left + " from " + right);
    for (Machine one : left) {
      for (Machine other : right) {
        cuts.get(one.index()).set(other.index());
        cuts.get(other.index()).set(one.index());
      }
    }
  }

  /** Cuts a machine off from all that exist now. */
  public void isolate(Machine machine) {
    partition(List.of(machine), machines.values().stream().filter(m -> m != machine).toList());
  }

  /**
   * Stops traffic from one machine to another wherever the rule holds, for machines that are added
   * later too. Only the returned task lifts it, so blocks may overlap.
   */
  public Runnable block(String what, BiPredicate<Machine, Machine> rule) {
    return impose(blocks, what, rule);
  }

  /**
   * As {@link #block}, for new connections only, from the machine that dials to the one dialled.
   */
  public Runnable blockDials(String what, BiPredicate<Machine, Machine> rule) {
    return impose(firewalls, what, rule);
  }

  private Runnable impose(
      List<BiPredicate<Machine, Machine>> rules, String what, BiPredicate<Machine, Machine> rule) {
    world.say("block " + what);
    rules.add(rule);
    return () -> {
      world.say("unblock " + what);
      rules.remove(rule);
    };
  }

  /** Ends every cut to or from a machine. */
  public void heal(Machine machine) {
    world.say("heal " + machine);
    cuts.get(machine.index()).clear();
    cuts.forEach(cut -> cut.clear(machine.index()));
  }

  public void heal() {
    world.say("heal the network");
    cuts.forEach(BitSet::clear);
  }

  /**
   * Breaks every connection between two machines. Both ends hear of it; frames in flight are lost.
   */
  public void reset(Machine one, Machine other) {
    world.say("reset " + one + " <-> " + other);
    between(one, other).forEach(SimConnection::reset);
  }

  /**
   * Makes every present connection between two machines swallow frames for good, as a firewall that
   * forgets them does. New connections work.
   */
  public void blackHole(Machine one, Machine other) {
    world.say("black hole " + one + " <-> " + other);
    between(one, other).forEach(SimConnection::blackHole);
  }

  private static List<SimConnection> between(Machine one, Machine other) {
    return one.isUp()
        ? one.process().connections().stream().filter(end -> end.leadsTo(other)).toList()
        : List.of();
  }

  /** Gives a machine a second address, as a name in DNS does. */
  public Address name(Machine machine, String name) {
    Address address = new Address(name, machine.address().port());
    check(machines.put(address, machine) == null, "two machines are named " + name);
    return address;
  }

  Machine attach(String name) {
    Machine machine = new Machine(world, name, cuts.size());
    check(machines.put(machine.address(), machine) == null, "two machines are named " + name);
    cuts.add(new BitSet());
    return machine;
  }

  /** Null if nothing has the address. */
  Machine find(Address address) {
    return machines.get(address);
  }

  boolean reaches(Machine from, Machine to) {
    return to != null
        && to.isPowered()
        && !cuts.get(from.index()).get(to.index())
        && !anyHolds(blocks, from, to);
  }

  boolean mayDial(Machine from, Machine to) {
    return reaches(to, from) && !anyHolds(firewalls, from, to);
  }

  private static boolean anyHolds(
      List<BiPredicate<Machine, Machine>> rules, Machine from, Machine to) {
    for (BiPredicate<Machine, Machine> rule : rules) {
      if (rule.test(from, to)) {
        return true;
      }
    }
    return false;
  }

  long transitNanos() {
    boolean stalls = stallChance > 0 && dice.chance(stallChance);
    return stalls ? retransmitNanos() : dice.around(latencyNanos);
  }

  long retransmitNanos() {
    return dice.between(10 * Clock.MILLISECOND, 250 * Clock.MILLISECOND);
  }

  long retransmitNanos(long stalledNanos) {
    return backsOff ? stalledNanos + RETRANSMISSION_NANOS : retransmitNanos();
  }

  /** What the sender's impairment adds. Each further loss of a packet doubles the wait. */
  long lagNanos(Machine from) {
    Impairment impairment = impairments.get(from);
    if (impairment == null) {
      return 0;
    }
    long resent = 0;
    while (dice.chance(impairment.lossChance)) {
      resent = 2 * resent + RETRANSMISSION_NANOS;
    }
    return impairment.delayNanos + resent;
  }

  /** Says how many events a frame is to a {@linkplain Machine#limitCpu limited CPU}. */
  public void countEventsBy(ToIntFunction<Frame> count) {
    eventsInFrame = count;
  }

  public int eventsIn(Frame frame) {
    return eventsInFrame.applyAsInt(frame);
  }

  /** From now on, each frame travels as the frames that this makes of it. */
  public void divideFramesBy(Function<Frame, List<byte[]>> parts) {
    partsOfFrame = parts;
  }

  List<byte[]> partsOf(Frame frame) {
    return partsOfFrame.apply(frame);
  }

  long showTaps(Frame frame) {
    long holdNanos = 0;
    for (Tap tap : taps) {
      holdNanos = Math.max(holdNanos, tap.onSend(frame));
    }
    return holdNanos;
  }

  int writableBytes() {
    return writableBytes;
  }

  long nextConnection() {
    return ++connectionCount;
  }

  Dice dice() {
    return dice;
  }
}
