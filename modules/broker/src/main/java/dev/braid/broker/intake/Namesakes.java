package dev.braid.broker.intake;

import dev.braid.broker.cluster.NameRules;
import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Comparison;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Keeps a producer whose principal has changed from storing its rows again, under new IDs. Its
 * <em>namesakes</em> are other principals' producers of the same name and topic.
 *
 * <p>Only a name that is new to the log is checked. A principal that may still produce cannot stop
 * it by taking the name: that would need its very message. See journal/second-copies.md.
 */
final class Namesakes {
  private static final int MOST_NAMES = 1 << 15;

  /** A namesake that may still produce delays a name for so long at most, which keeps promise 5. */
  private static final long SEARCH_NANOS = 3 * Clock.SECOND;

  private static final Refusal REPLAYED =
      new Refusal.Rejected(
          new Problem(
              Problem.Code.INVALID,
              "another principal has used this name, and this message may be stored already. If"
                  + " this is that producer, add 'alias NAME FORMER TOPIC' to the rules, so that it"
                  + " keeps its name. If it is a different one, add 'alias NAME NAME TOPIC'"));

  /**
   * @param highest its highest number when the new name came. No later row is being replayed
   */
  private record Namesake(String principal, long producer, long highest) {}

  private record Holder(String principal, int owner) {}

  /** Those of a new name that have not been shown to be other producers. */
  private static final class Suspects {
    final List<Namesake> all = new ArrayList<>(0);
    long searchUntil = Long.MAX_VALUE;
  }

  private final LeaderContext context;
  private final NamedProducers producers;
  private final ReadBacks readBacks;
  private final Long2ObjectHashMap<Suspects> suspects = new Long2ObjectHashMap<>();

  /** By its ID under an alias, the ID that a producer would have without. */
  private final Long2LongHashMap ownIds = new Long2LongHashMap(0);

  /** Whose names each topic may have here, as of this tick. */
  private final Map<Integer, List<Holder>> holders = new HashMap<>();

  /** The topics for which a note is on its way. */
  private final Set<Integer> noting = new HashSet<>();

  Namesakes(LeaderContext context, ReadBacks readBacks) {
    this.context = context;
    this.producers = context.lanes().namedProducers();
    this.readBacks = readBacks;
  }

  /** Null if there is none. The log must have the watermarks of the append's position. */
  Refusal objection(Lane lane, Arrival append) {
    String principal = append.client.principal();
    String name = append.client.claimedName();
    String alias = name.isEmpty() ? null : aliasOf(principal, append);
    note(append.topic, alias == null ? principal : alias);
    if (alias != null) {
      if (!alias.equals(principal) && !ownIds.containsKey(append.producer)) {
        ownIds.put(append.producer, Identities.ofNamedProducer(principal, topicOf(append), name));
      }
      return null;
    }
    Suspects known = suspects.get(append.producer);
    if (known == null && !name.isEmpty() && !isKnown(append.topic, append.producer)) {
      known = find(append, principal, name);
      suspects.put(append.producer, known);
    }
    return known == null || known.all.isEmpty() ? null : judge(lane, append, known);
  }

  /** Null unless it is sent under one. */
  private String aliasOf(String principal, Append append) {
    return rules().hasAlias(principal)
        ? rules()
            .aliasOf(principal, topicOf(append))
            .filter(it -> Identities.ownerOf(it) == append.numbering.owner())
            .orElse(null)
        : null;
  }

  /** Whether it is sent under an alias, and may have been stored before there was one. */
  boolean mayHaveItsOwnId(Append append) {
    long own = ownIds.get(append.producer);
    return own != 0 && producers.coverage(append.topic, own).test(append);
  }

  /** The rules may cease to name this principal. Every topic may have had the empty one. */
  private void note(int topic, String principal) {
    if (!principal.isEmpty()
        && producers.notes().lacks(topic, principal)
        && context.node().format().get() >= NameNotes.FORMAT
        && noting.add(topic)) {
      var notes = Optional.of(NameNotes.ofPrincipal(topic, principal));
      context
          .proposals()
          .hurry(new Command.LearnNames(topic, notes, List.of()), _ -> noting.remove(topic));
    }
  }

  private Suspects find(Append append, String principal, String name) {
    Suspects found = new Suspects();
    WatermarkTable table = producers.table();
    for (Holder holder : holders.computeIfAbsent(append.topic, _ -> holdersOf(append))) {
      // A spare name does not say whose it was.
      if (!holder.principal.equals(principal)
          && (table.spareBytes() > 0 || table.bytesOf(holder.owner) > 0)) {
        long producer = Identities.ofNamedProducer(holder.principal, topicOf(append), name);
        if (isKnown(append.topic, producer)) {
          long highest = producers.highest(append.topic, producer);
          found.all.add(new Namesake(holder.principal, producer, highest));
        }
      }
    }
    return found;
  }

  private List<Holder> holdersOf(Append append) {
    return Stream.of(
            Stream.of(""),
            producers.notes().principalsOf(append.topic).stream(),
            rules().producersOf(topicOf(append)).limit(NameNotes.MOST_PRINCIPALS))
        .flatMap(it -> it)
        .distinct()
        .map(it -> new Holder(it, Identities.ownerOf(it)))
        .toList();
  }

  private Refusal judge(Lane lane, Append append, Suspects known) {
    for (Namesake other : List.copyOf(known.all)) {
      if (append.numbering.floor() > other.highest) {
        known.all.remove(other);
      } else if (!isKnown(append.topic, append.producer)
          && !rules().mayProduce(other.principal, topicOf(append))) {
        return refuse();
      } else if (producers.coverage(append.topic, other.producer).test(append)) {
        Comparison comparison = compare(lane, new Append(append, other.producer));
        if (comparison == Comparison.SAME) {
          return refuse();
        } else if (comparison == null && context.nanos() < known.searchUntil) {
          known.searchUntil = Math.min(known.searchUntil, context.nanos() + SEARCH_NANOS);
          return new Refusal.Busy("its lane is being searched for another principal's copy");
        } else if (comparison != Comparison.UNKNOWN) {
          known.all.remove(other);
        }
      }
    }
    return null;
  }

  /** Null while the lanes are being read. */
  private Comparison compare(Lane lane, Append theirs) {
    Comparison remembered = producers.compare(lane.info(), theirs.bytes());
    return remembered != Comparison.UNKNOWN
        ? remembered
        : readBacks.compare(lane.info(), theirs, !producers.beganElsewhere(theirs)).orElse(null);
  }

  private Refusal refuse() {
    context.mark("named.namesake");
    return REPLAYED;
  }

  private boolean isKnown(int topic, long producer) {
    return producers.table().knows(topic, producer);
  }

  private NameRules rules() {
    return context.node().facts().nameRules();
  }

  private String topicOf(Append append) {
    return context
        .metadata()
        .topic(append.topic)
        .map(it -> TopicRole.ownName(it.name()))
        .orElse("");
  }

  void tick() {
    holders.clear();
    suspects.values().removeIf(it -> it.all.isEmpty());
    if (suspects.size() > MOST_NAMES) {
      suspects.clear();
    }
    if (ownIds.size() > MOST_NAMES) {
      ownIds.clear();
    }
  }
}
