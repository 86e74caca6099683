package dev.braid.sim.cluster;

import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork.Frame;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Aims a fault at one frame, or at one step of a node's work. */
public final class Aim {
  private final World world;
  private final Predicate<Machine> isClient;

  Aim(World world, Predicate<Machine> isClient) {
    this.world = world;
    this.isClient = isClient;
  }

  /** At a request that a client sends. */
  public <T extends Request> Trap atRequest(Class<T> type, Predicate<T> test) {
    return atFrame(
        frame ->
            isClient.test(frame.from()) && is(Request.CODEC.decode(frame.bytes()), type, test));
  }

  /** At a frame that has an append to one of these lanes, and is not relayed. */
  public Trap atAppendsTo(LongPredicate lanes) {
    return atRequest(
        Request.Appends.class,
        appends -> {
          for (AppendsReader each = appends.reader(); each.next(); ) {
            if (lanes.test(each.lane())) {
              return true;
            }
          }
          return false;
        });
  }

  /** Gives each append a frame to itself, so that a fault can come between any two. */
  public void betweenAppends() {
    world
        .network()
        .divideFramesBy(
            frame ->
                isClient.test(frame.from())
                        && Request.CODEC.decode(frame.bytes()) instanceof Request.Appends appends
                    ? singly(appends.reader())
                    : List.of(frame.bytes()));
  }

  private static List<byte[]> singly(AppendsReader it) {
    List<byte[]> frames = new ArrayList<>();
    while (it.next()) {
      frames.add(
          new AppendsWriter(it.topic())
              .add(
                  it.lane(),
                  it.sequence(),
                  it.floor(),
                  it.digest(),
                  it.stampMillis(),
                  it.round(),
                  it.resent(),
                  it.delayMillis(),
                  it.numbering(),
                  it.bytes(),
                  it.recordAt(),
                  it.recordLength())
              .finish(it.confirmed(), Format.CURRENT));
    }
    return frames;
  }

  /** At a reply that a node sends to a client. */
  public <T extends Reply> Trap atReply(Class<T> type, Predicate<T> test) {
    return atFrame(
        frame -> isClient.test(frame.to()) && is(Reply.CODEC.decode(frame.bytes()), type, test));
  }

  /** At a frame from one node to another. */
  public Trap atPeerFrame(Predicate<Frame> test) {
    return atFrame(
        frame -> !isClient.test(frame.from()) && !isClient.test(frame.to()) && test.test(frame));
  }

  public Trap atFrame(Predicate<Frame> test) {
    return new Trap(world.network(), test);
  }

  /** Strikes once, in the midst of the task in which a machine next logs this text. */
  public void atLogLine(String text, Consumer<Machine> fault) {
    boolean[] struck = {false};
    world.watch(
        (machine, line) -> {
          if (!struck[0] && line.contains(text)) {
            struck[0] = true;
            fault.accept(machine);
          }
        });
  }

  /** Each append is an event, so that a load stays as heavy however its producers batch it. */
  int eventsIn(Frame frame) {
    try {
      return isClient.test(frame.from()) ? eventsIn(Request.CODEC.decode(frame.bytes())) : 1;
    } catch (MalformedException garbage) {
      return 1;
    }
  }

  private static int eventsIn(Request request) {
    int appends = 0;
    if (request instanceof Request.Relay relay) {
      return eventsIn(Request.CODEC.decode(relay.request()));
    } else if (request instanceof Request.Appends frame) {
      for (AppendsReader each = frame.reader(); each.next(); ) {
        appends++;
      }
    }
    return Math.max(1, appends);
  }

  private static <T> boolean is(Object message, Class<T> type, Predicate<T> test) {
    return type.isInstance(message) && test.test(type.cast(message));
  }
}
