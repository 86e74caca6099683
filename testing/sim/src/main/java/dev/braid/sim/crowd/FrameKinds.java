package dev.braid.sim.crowd;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts frames and packets by who sends them and what they hold, from a random sample. */
final class FrameKinds implements SimNetwork.Tap {
  private static final int ONE_IN = 32;

  final Map<String, Long> counts = new TreeMap<>();

  /** How many requests each broker has been asked to relay. This is exact. */
  final Map<Machine, Long> relayed = new HashMap<>();

  private final Dice dice = new Dice(0);
  private final Set<Machine> brokers;

  FrameKinds(Set<Machine> brokers) {
    this.brokers = brokers;
  }

  @Override
  public long onSend(SimNetwork.Frame frame) {
    if (Request.CODEC.kindOf(frame.bytes()) == Request.Relay.class
        && !brokers.contains(frame.from())) {
      relayed.merge(frame.to(), 1L, Long::sum);
    }
    count("frame ", frame);
    return 0;
  }

  /** Counts a frame, or something that it has caused, under that prefix and its kind. */
  void count(String prefix, SimNetwork.Frame frame) {
    if (dice.nextInt(ONE_IN) == 0) {
      counts.merge(prefix + kindOf(frame), (long) ONE_IN, Long::sum);
    }
  }

  private String kindOf(SimNetwork.Frame frame) {
    try {
      if (!brokers.contains(frame.from())) {
        return "client>node " + name(Request.CODEC.decode(frame.bytes()));
      } else if (!brokers.contains(frame.to())) {
        return "node>client " + name(Reply.CODEC.decode(frame.bytes()));
      }
      return "node>node " + name(PeerMessage.CODEC.decode(frame.bytes()));
    } catch (RuntimeException e) {
      return "node>node greeting";
    }
  }

  private static String name(Object message) {
    return switch (message) {
      case Request.Relay it -> name(Request.CODEC.decode(it.request()));
      case PeerMessage.RelayedBack it when it.replies().isEmpty() -> "RelayedBack, empty";
      case Request.Appends it when it.first().round() > 0 -> "Append, in a later round";
      case Reply.Refused it -> "Refused: " + name(it.refusal());
      default -> message.getClass().getSimpleName();
    };
  }
}
