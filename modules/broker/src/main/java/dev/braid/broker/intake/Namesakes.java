package dev.braid.broker.intake;

import dev.braid.broker.cluster.NameRules;
import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Comparison;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.NameNotes.Cause;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/**
 * Keeps a producer whose principal has changed from storing its rows again, under new IDs. Its
 * <em>namesakes</em> are other principals' producers of the same name and topic.
 *
 * <p>A row is refused if a namesake has stored that very message under that number, until the two
 * are shown to differ in any row. So no principal can stop another by taking its name. A row that
 * cannot be compared is stored, and reported. See journal/second-copies.md.
 */
final class Namesakes {
  private static final int MOST_NAMES = 1 << 15;
  private static final int UNNAMED_OWNER = Identities.ownerOf("");

  /** A namesake delays a name for so long at most, which keeps promise 5. */
  private static final long SEARCH_NANOS = 3 * Clock.SECOND;

  private static final Refusal REPLAYED =
      new Refusal.Rejected(
          new Problem(
              Problem.Code.INVALID,
              "another principal has used this name, and this message may be stored already. If"
                  + " this is that producer, add 'alias NAME FORMER TOPIC' to the rules, so that it"
                  + " keeps its name. If it is a different one, add 'alias NAME NAME TOPIC'"));

  private static final Refusal SEARCHING =
      new Refusal.Busy("its lane is being searched for another principal's copy");

  /** The ID that a name has under another principal, whether or not that one has used it. */
  private static final class Namesake {
    final String principal;
    final long producer;
    boolean isApart;

    /** Whether a row has been equal. Then those that cannot be compared are refused too. */
    boolean isSame;

    long searchUntil = Long.MAX_VALUE;

    Namesake(String principal, long producer) {
      this.principal = principal;
      this.producer = producer;
    }
  }

  private final LeaderContext context;
  private final NamedProducers producers;
  private final ReadBacks readBacks;
  private final QueuedNumbers queued;
  private final NameNoting notes;

  /** By name, the least recently used first. IDs are dear to compute. */
  private final LinkedHashMap<Long, List<Namesake>> ofSharers =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The same of other names, for this tick. */
  private final Map<Long, List<Namesake>> ofOthers = new HashMap<>();

  /** By its ID under an alias, the ID that a producer would have without. */
  private final Long2LongHashMap ownIds = new Long2LongHashMap(0);

  /** Who the rules let produce to each topic, and may have names here, as of this tick. */
  private final Map<Integer, List<String>> allowed = new HashMap<>();

  private boolean hasUnnamedSent;
  private boolean hasTicked;

  Namesakes(LeaderContext context, ReadBacks readBacks, QueuedNumbers queued, NameNoting notes) {
    this.context = context;
    this.producers = context.lanes().namedProducers();
    this.readBacks = readBacks;
    this.queued = queued;
    this.notes = notes;
  }

  /** Null if there is none. The log must have the watermarks of the append's position. */
  Refusal objection(Lane lane, Arrival append) {
    String principal = append.client.principal();
    String name = append.client.claimedName();
    String alias = name.isEmpty() ? null : aliasOf(principal, append);
    String holder = alias == null ? principal : alias;
    notes.notePrincipal(append.topic, holder);
    hasUnnamedSent |= holder.isEmpty();
    if (!holder.equals(principal) && !ownIds.containsKey(append.producer)) {
      ownIds.put(append.producer, Identities.ofNamedProducer(principal, topicOf(append), name));
    }
    if (holder.equals(aliasOrNull(holder, append))) {
      return null; // An operator has said that its names are its own.
    } else if (!name.isEmpty()) {
      find(append, holder, name);
    }
    List<Namesake> others = ofSharers.isEmpty() ? null : ofSharers.get(append.producer);
    return others == null || producers.covers(append) ? null : judge(lane, append, others);
  }

  /** Null unless it is sent under one. */
  private String aliasOf(String principal, Append append) {
    String alias = aliasOrNull(principal, append);
    return alias != null && Identities.ownerOf(alias) == append.numbering.owner() ? alias : null;
  }

  private String aliasOrNull(String principal, Append append) {
    return rules().hasAlias(principal)
        ? rules().aliasOf(principal, topicOf(append)).orElse(null)
        : null;
  }

  /** Whether it is sent under an alias, and may have been stored before there was one. */
  boolean mayHaveItsOwnId(Append append) {
    long own = ownIds.get(append.producer);
    return own != 0 && producers.coverage(append.topic, own).test(append);
  }

  /** Whether it may be stored under any other ID. */
  boolean mayHaveAnotherId(Append append) {
    return mayHaveItsOwnId(append)
        || ofSharers.getOrDefault(append.producer, List.of()).stream()
            .anyMatch(it -> hasPassed(it, append));
  }

  private boolean hasPassed(Namesake other, Append append) {
    return !other.isApart && producers.coverage(append.topic, other.producer).test(append);
  }

  /**
   * Every principal is tried where a name is new. Once two have had a name in common, all their
   * names are tried against each other, since either may get ahead at any time.
   */
  private void find(Arrival append, String holder, String name) {
    if (!producers.hasStoredAround(append)) {
      List<Namesake> tried = ofOthers.computeIfAbsent(append.producer, _ -> new ArrayList<>(1));
      extend(tried, holdersOf(append), append, holder, name);
      for (Namesake other : tried) {
        if (isKnown(append.topic, other.producer) || queued.has(other.producer)) {
          notes.note(NameNotes.ofSharers(append.topic, holder, other.principal));
        }
      }
    }
    Collection<String> sharers = notes.sharersWith(append.topic, holder);
    if (!sharers.isEmpty()) {
      List<Namesake> known = ofSharers.computeIfAbsent(append.producer, _ -> new ArrayList<>(1));
      extend(known, sharers, append, holder, name);
      if (ofSharers.size() > MOST_NAMES) {
        ofSharers.pollFirstEntry();
      }
    }
  }

  private void extend(
      List<Namesake> known, Collection<String> all, Arrival append, String holder, String name) {
    for (String principal : all) {
      if (!principal.equals(holder)
          && !principal.equals(append.client.principal())
          && !includes(known, principal)) {
        long producer = Identities.ofNamedProducer(principal, topicOf(append), name);
        Namesake other = new Namesake(principal, producer);
        other.isApart = notes.areApart(append.topic, append.producer, producer);
        known.add(other);
      }
    }
  }

  private static boolean includes(List<Namesake> known, String principal) {
    for (Namesake other : known) {
      if (other.principal.equals(principal)) {
        return true;
      }
    }
    return false;
  }

  /** Whose names the topic may have here. The unnamed principal is never noted. */
  private List<String> holdersOf(Append append) {
    List<String> all =
        new ArrayList<>(allowed.computeIfAbsent(append.topic, _ -> allowedIn(append)));
    notes.principalsOf(append.topic).forEach(all::add);
    if (hasUnnamedSent || mayHaveNames(UNNAMED_OWNER)) {
      all.add("");
    }
    return all;
  }

  private List<String> allowedIn(Append append) {
    return rules()
        .producersOf(topicOf(append))
        .filter(it -> mayHaveNames(Identities.ownerOf(it)))
        .limit(NameNotes.MOST_PRINCIPALS)
        .toList();
  }

  /** A spare name does not say whose it was. */
  private boolean mayHaveNames(int owner) {
    return producers.table().spareBytes() > 0 || producers.table().bytesOf(owner) > 0;
  }

  /** A namesake may have passed a row that a third has stored, so all are heard before any goes. */
  private Refusal judge(Lane lane, Arrival append, List<Namesake> others) {
    boolean mustWait = false;
    boolean isDoubtful = false;
    for (Namesake other : others) {
      if (hasPassed(other, append)) {
        Comparison comparison = compare(lane, new Append(append, other.producer));
        other.isSame |= comparison == Comparison.SAME;
        if (comparison == Comparison.DIFFERENT || comparison == Comparison.ABSENT) {
          continue;
        } else if (other.isSame) {
          context.mark("named.namesake");
          return comparison == null ? SEARCHING : REPLAYED;
        }
        isDoubtful = true;
        mustWait |= isWorthWaitingFor(other, append);
      } else if (!other.isApart && queued.mayPass(other.producer, append)) {
        mustWait = true;
      }
    }
    if (mustWait) {
      return SEARCHING;
    } else if (isDoubtful) {
      notes.doubt(append, Cause.NAMESAKE);
    } else {
      tellApart(append, others);
    }
    return null;
  }

  /**
   * Even if its own proof is gone: a replay's later rows come meanwhile, and a namesake's last row
   * can always be compared. A name that goes on in doubt does not wait again at each election.
   */
  private boolean isWorthWaitingFor(Namesake other, Arrival append) {
    if (other.searchUntil == Long.MAX_VALUE) {
      boolean hasWaited = producers.isOwned(append) && notes.isDoubted(append, Cause.NAMESAKE);
      other.searchUntil = context.nanos() + (hasWaited ? 0 : SEARCH_NANOS);
    }
    return context.nanos() < other.searchUntil;
  }

  /** From those that have passed a row which none of them has stored. */
  private void tellApart(Append append, List<Namesake> others) {
    for (Namesake other : others) {
      if (hasPassed(other, append) && !mayHaveItsOwnId(append)) {
        other.isApart = true;
        notes.note(NameNotes.ofApart(append.topic, append.producer, other.producer));
        for (Namesake back : ofSharers.getOrDefault(other.producer, List.of())) {
          back.isApart |= back.producer == append.producer;
        }
      }
    }
  }

  /** Null while the lanes are being read. Watermarks that began anew prove no absence. */
  private Comparison compare(Lane lane, Append theirs) {
    Comparison remembered = producers.compare(lane.info(), theirs.bytes());
    return remembered == Comparison.UNKNOWN
            || (remembered == Comparison.ABSENT && producers.table().hasLapse(theirs.topic))
        ? readBacks.compare(lane.info(), theirs, !producers.beganElsewhere(theirs)).orElse(null)
        : remembered;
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

  /** One that has not sent since format 5 may yet lose its rule. */
  private void noteEarlierPrincipals() {
    WatermarkTable table = producers.table();
    for (TopicInfo topic : context.lanes().catalog().topics()) {
      if (table.bytesIn(topic.id()) > 0) {
        rules()
            .producersOf(topic.name())
            .filter(it -> table.bytesOf(Identities.ownerOf(it)) > 0)
            .forEach(it -> notes.notePrincipal(topic.id(), it));
      }
    }
  }

  void tick() {
    if (!hasTicked) {
      hasTicked = true;
      noteEarlierPrincipals();
    }
    allowed.clear();
    ofOthers.clear();
    if (ownIds.size() > MOST_NAMES) {
      ownIds.clear();
    }
  }
}
