package dev.braid.sim.cluster;

import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.SimNetwork.Frame;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A fault that waits for a frame. It springs once, as the frame is sent, unless told otherwise. */
public final class Trap {
  private final SimNetwork network;
  private final Predicate<Frame> test;
  private Consumer<Frame> action = frame -> {};
  private long holdNanos;
  private int skips;
  private int limit = 1;
  private int sprung;
  private int events;

  Trap(SimNetwork network, Predicate<Frame> test) {
    this.network = network;
    this.test = test;
    network.tap(this::onSend);
  }

  /** Delays the frame, and all behind it on its connection. */
  public Trap hold(long nanos) {
    holdNanos = nanos;
    return this;
  }

  /** Loses the frame, the only way that TCP can: by breaking the connection. */
  public Trap drop() {
    return then(frame -> network.reset(frame.from(), frame.to()));
  }

  /** Does anything, such as {@code frame.from().kill()}, before the frame leaves. */
  public Trap then(Consumer<Frame> more) {
    action = action.andThen(more);
    return this;
  }

  /** Lets so many matching frames pass first. */
  public Trap skipping(int frames) {
    skips = frames;
    return this;
  }

  /** Springs for every matching frame, until disarmed. With no action, it only counts. */
  public Trap always() {
    limit = Integer.MAX_VALUE;
    return this;
  }

  public void disarm() {
    limit = 0;
  }

  public boolean hasSprung() {
    return sprung > 0;
  }

  /** A frame counts once, or once for each append in it. */
  public int count() {
    return events;
  }

  private long onSend(Frame frame) {
    if (sprung >= limit || !test.test(frame) || skips-- > 0) {
      return 0;
    }
    sprung++;
    events += network.eventsIn(frame);
    action.accept(frame);
    return holdNanos;
  }
}
