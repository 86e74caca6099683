package dev.braid.sim.scale;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The bytes of every frame in a world, by kind. It reads only their tags, so the greetings between
 * nodes count as {@code Introduce}, which has the same tag.
 */
final class Traffic implements SimNetwork.Tap {
  private final Map<Class<?>, long[]> bytes = new HashMap<>();
  private final Set<Machine> brokers;

  Traffic(Set<Machine> brokers) {
    this.brokers = brokers;
  }

  @Override
  public long onSend(SimNetwork.Frame frame) {
    Codec<?> fromBroker = brokers.contains(frame.to()) ? PeerMessage.CODEC : Reply.CODEC;
    Codec<?> codec = brokers.contains(frame.from()) ? fromBroker : Request.CODEC;
    bytes.computeIfAbsent(codec.kindOf(frame.bytes()), _ -> new long[1])[0] += frame.bytes().length;
    return 0;
  }

  /** What has been sent since the last call. */
  Map<String, Long> take() {
    Map<String, Long> taken = new TreeMap<>();
    bytes.forEach(
        (kind, sum) ->
            taken.put(
                kind.getCanonicalName().substring(kind.getPackageName().length() + 1), sum[0]));
    bytes.clear();
    return taken;
  }
}
