package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Messages that arrive at random, at a rate that a test changes. An order has about four. */
final class Traffic {
  private static final int RAMP_STEPS = 100;

  record Trip(Sent sent, long at) {}

  private final World world;
  private final Dice dice;
  private final Supplier<String> keys;
  private final List<Trip> trips = new ArrayList<>();
  private List<SimProducer> producers;
  private Supplier<String> orders;
  private int valueBytes = 16;
  private double rate;
  private int changes;

  Traffic(World world, List<SimProducer> producers, Supplier<String> keys) {
    this.world = world;
    this.dice = world.dice().fork();
    this.producers = producers;
    this.keys = keys;
    this.orders = () -> "order" + (trips.size() / 4 + dice.nextInt(64));
  }

  Traffic ofOneOrder(String order) {
    orders = () -> order;
    return this;
  }

  /** With so many orders open, so that many producers are sending. */
  Traffic ofOrdersAtOnce(int count) {
    orders = () -> "order" + dice.nextInt(count);
    return this;
  }

  Traffic ofBytes(int bytes) {
    valueBytes = bytes;
    return this;
  }

  Traffic from(List<SimProducer> others) {
    producers = others;
    return this;
  }

  /** Messages a second, from now on. */
  Traffic at(double perSecond) {
    rate = perSecond;
    sendLater(++changes);
    return this;
  }

  /** Runs the world while the rate climbs evenly. */
  void rampTo(double perSecond, double seconds) {
    double step = (perSecond - rate) / RAMP_STEPS;
    for (int i = 0; i < RAMP_STEPS; i++) {
      at(rate + step);
      world.runFor(Math.round(seconds * SECOND / RAMP_STEPS));
    }
  }

  void stop() {
    at(0);
  }

  /** Sends so many at this instant. */
  Traffic burst(int count) {
    for (int i = 0; i < count; i++) {
      send();
    }
    return this;
  }

  /** Sends each as soon as the last is answered, from now on. */
  Traffic oneAtATime() {
    sendWhenAnswered(++changes);
    return this;
  }

  private void sendWhenAnswered(int change) {
    if (change == changes) {
      if (trips.isEmpty() || trips.getLast().sent.answer() != Sent.Answer.PENDING) {
        send();
      }
      world.after(MILLISECOND, () -> sendWhenAnswered(change));
    }
  }

  private void sendLater(int change) {
    if (rate > 0) {
      world.after(
          Math.round(-StrictMath.log(1 - dice.nextDouble()) * SECOND / rate),
          () -> {
            if (change == changes) {
              send();
              sendLater(change);
            }
          });
    }
  }

  private void send() {
    String order = orders.get();
    SimProducer producer = producers.get(Math.floorMod(order.hashCode(), producers.size()));
    if (!producer.isStopped()) {
      trips.add(new Trip(producer.send(keys.get(), order, valueBytes), world.now()));
    }
  }

  int count() {
    return trips.size();
  }

  List<Sent> sends() {
    return trips.stream().map(Trip::sent).toList();
  }

  long lastAnsweredAt() {
    return trips.stream().mapToLong(trip -> trip.at + trip.sent.waitNanos()).max().orElseThrow();
  }

  Delays acknowledgements() {
    return delays(trip -> trip.sent.waitNanos());
  }

  Delays deliveriesTo(Crew crew) {
    return delays(trip -> crew.handledAt(trip.sent) - trip.at);
  }

  private Delays delays(ToLongFunction<Trip> nanos) {
    return new Delays(
        trips.stream().map(trip -> new Delays.Delay(trip.at, nanos.applyAsLong(trip))).toList());
  }
}
