package dev.braid.broker.seal;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.load.Meters;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * Names the keys that a split gives lanes of their own, for one term. Lanes and announcements know
 * keys only by their positions, so names come from a lane's sample, or from an operator's command.
 */
final class KeyNames {
  /** A name is needed only for the moment between its command and its split. */
  private static final int MOST_ANNOUNCED = 64;

  private record Name(int topic, String key) {}

  private final Meters meters;
  private final SequencedSet<Name> announced = new LinkedHashSet<>();

  KeyNames(Meters meters) {
    this.meters = meters;
  }

  void onAnnouncing(int topic, String key) {
    if (key.length() <= Limits.KEY_BYTES) {
      announced.addLast(new Name(topic, key));
    }
    if (announced.size() > MOST_ANNOUNCED) {
      announced.removeFirst();
    }
  }

  List<String> of(Plan plan) {
    if (plan.kind() != Seal.Kind.SPLIT) {
      return List.of();
    }
    Lane parent = plan.parents().getFirst();
    return Stream.concat(
            meters.of(parent).hotKeys().stream().map(NodeReport.HotKey::key),
            announced.stream().filter(it -> it.topic == parent.info().topic()).map(Name::key))
        .filter(key -> plan.hasAPieceWithin(Range.ofKey(key)))
        .distinct()
        .toList();
  }
}
