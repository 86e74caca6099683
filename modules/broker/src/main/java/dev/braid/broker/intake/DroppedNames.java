package dev.braid.broker.intake;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Gets back the watermarks of a name that the log may have dropped, from the records that its lanes
 * retain. The name's appends wait until then. A lane that retains none may have had some, and that
 * is reported.
 */
final class DroppedNames {
  private static final int MOST_RETURNS = 1 << 12;

  /** For so long after a name is back, a lane that comes from another log is read too. */
  private static final long RETURN_NANOS = 60 * Clock.SECOND;

  private record Key(int topic, long producer) {}

  private static final class Return {
    /** The open lanes that have been read, with their ancestors. */
    final Set<Long> read = new HashSet<>();

    /** It is committed in one entry, since a trim could take a part. */
    final List<PassedNumber> found = new ArrayList<>();

    boolean isRead;
    boolean isCommitting;
    boolean hasCommitted;
    long askedAt;
  }

  private final LeaderContext context;
  private final NamedProducers producers;
  private final ReadBacks readBacks;
  private final NameNoting notes;
  private final LinkedHashMap<Key, Return> returns = new LinkedHashMap<>();

  DroppedNames(LeaderContext context, ReadBacks readBacks, NameNoting notes) {
    this.notes = notes;
    this.context = context;
    this.producers = context.lanes().namedProducers();
    this.readBacks = readBacks;
  }

  /** Whether the watermarks cannot yet judge this append. */
  boolean isAwaited(Arrival append) {
    if (!producers.notes().mayHaveDropped(append.topic, append.producer)) {
      return false;
    }
    Key key = new Key(append.topic, append.producer);
    Return known = returns.get(key);
    if (producers.isOwned(append)) {
      if (known == null || (isSettled(known) && known.read.contains(append.lane))) {
        return false;
      }
    } else if (known == null
        || (known.hasCommitted && !producers.table().knows(append.topic, append.producer))) {
      known = new Return();
    }
    known.askedAt = context.nanos();
    returns.putLast(key, known);
    if (returns.size() > MOST_RETURNS) {
      returns.pollFirstEntry();
    }
    return !(isSettled(known) && known.read.contains(append.lane)) && !read(known, append);
  }

  private static boolean isSettled(Return name) {
    return name.isRead && name.found.isEmpty() && !name.isCommitting;
  }

  /**
   * Returns whether it is done. All the topic's lanes are read, since once the name has stored a
   * record in one, the next leader will take its watermarks for whole.
   */
  private boolean read(Return name, Arrival append) {
    boolean hasAll = true;
    for (Lane lane : context.lanes().all()) {
      if (lane.info().topic() == append.topic
          && !lane.isSealed()
          && !name.read.contains(lane.id())) {
        Optional<List<PassedNumber>> passed = readBacks.survey(lane.info(), append);
        passed.ifPresent(name.found::addAll);
        passed.ifPresent(_ -> name.read.add(lane.id()));
        if (passed.filter(List::isEmpty).isPresent()) {
          notes.doubt(append, NameNotes.Cause.DROPPED_NAME);
        }
        hasAll &= passed.isPresent();
      }
    }
    if (hasAll && !name.found.isEmpty() && !name.isCommitting) {
      context.mark("named.returned");
      var learn = new Command.LearnNames(append.topic, Optional.empty(), List.copyOf(name.found));
      name.found.clear();
      name.isCommitting = true;
      context
          .proposals()
          .hurry(
              learn,
              _ -> {
                name.isCommitting = false;
                name.hasCommitted = true;
              });
    }
    name.isRead = hasAll;
    return isSettled(name);
  }

  void tick() {
    while (!returns.isEmpty()
        && context.nanos() - returns.firstEntry().getValue().askedAt > RETURN_NANOS) {
      returns.pollFirstEntry();
    }
  }
}
