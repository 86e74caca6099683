package dev.braid.broker.lane;

import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.PassedNumber;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * What a log knows of names that its watermarks do not show: whose names each topic has had, which
 * of its rows may be second copies, and a Bloom filter of the {@linkplain SpareNames spare names}
 * that it has dropped. They only grow, and follow a topic's lanes into other logs.
 */
public final class NameNotes {
  public static final int FORMAT = 6;

  /** Of one topic. Each costs a new name one more ID to compute. */
  public static final int MOST_PRINCIPALS = 64;

  /** Of one topic. Each leader must tell any more apart again. */
  private static final int MOST_PAIRS = 1_024;

  /** With 200,000 names in it, the filter takes one other name in 65 for a dropped one. */
  private static final int FILTER_BITS = 21;

  public static final int FILTER_BYTES = (1 << FILTER_BITS) / Byte.SIZE;

  private static final int PROBES = 3;

  public enum Cause {
    NAMESAKE,
    DROPPED_NAME
  }

  /**
   * A row was admitted though it may have been stored before.
   *
   * @param millis when, by the log's clock
   */
  public record Doubt(String principal, Cause cause, long producer, long number, long millis) {
    private static final Comparator<Doubt> BY_SUBJECT =
        Comparator.comparing(Doubt::principal).thenComparing(Doubt::cause);
  }

  /**
   * @param sharers the principals that have had a name in common with another
   * @param apart pairs of those names that have been shown to be different producers
   * @param doubts the latest of each principal and cause
   */
  public record OfTopic(
      int topic,
      List<String> principals,
      List<String> sharers,
      List<Long> apart,
      List<Doubt> doubts,
      boolean hasDropped) {}

  /** The filter is empty unless one of the topics has dropped a name. */
  public record Image(List<OfTopic> topics, byte[] filter) {
    private Image(int topic, List<String> all, List<String> sharers, List<Long> apart) {
      this(List.of(new OfTopic(topic, all, sharers, apart, List.of(), false)), new byte[0]);
    }
  }

  private static final class Known {
    final Set<String> principals = new TreeSet<>();
    final Set<String> sharers = new TreeSet<>();
    final Set<Long> apart = new TreeSet<>();
    final TreeMap<Doubt, Doubt> doubts = new TreeMap<>(Doubt.BY_SUBJECT);

    boolean lacks(Doubt doubt) {
      Doubt last = doubts.get(doubt);
      return last == null || last.millis < doubt.millis;
    }

    /** The oldest makes room, so a topic with a new doubt always has a recent one. */
    void add(Doubt doubt) {
      doubts.put(doubt, doubt);
      if (doubts.size() > MOST_PRINCIPALS) {
        doubts.values().stream()
            .min(Comparator.comparingLong(Doubt::millis))
            .ifPresent(doubts::remove);
      }
    }
  }

  private static final Known NOTHING = new Known();

  private final Map<Integer, Known> topics = new TreeMap<>();

  /** Other topics ignore the filter, so none pays for what another has put in it. */
  private final Set<Integer> dropping = new TreeSet<>();

  private final BitSet filter = new BitSet();

  public static Image ofPrincipal(int topic, String principal) {
    return new Image(topic, List.of(principal), List.of(), List.of());
  }

  public static Image ofSharers(int topic, String one, String other) {
    return new Image(topic, List.of(), List.of(one, other), List.of());
  }

  public static Image ofApart(int topic, long producer, long other) {
    return new Image(topic, List.of(), List.of(), List.of(producer ^ other));
  }

  public static Image of(int topic, Doubt doubt) {
    var notes = new OfTopic(topic, List.of(), List.of(), List.of(), List.of(doubt), false);
    return new Image(List.of(notes), new byte[0]);
  }

  /** What another site has told of them. */
  public static Image of(int topic, PassedNames names) {
    boolean hasDropped = names.dropped().length > 0;
    var notes =
        new OfTopic(
            topic, names.principals(), names.sharers(), names.apart(), List.of(), hasDropped);
    return new Image(List.of(notes), names.dropped());
  }

  /** What to tell another site of them, with these numbers and this filter. */
  public PassedNames toPass(int topic, List<PassedNumber> passed, byte[] dropped) {
    OfTopic notes = imageOf(topic);
    return new PassedNames(notes.principals, notes.sharers, notes.apart, passed, dropped);
  }

  private Known knownOf(int topic) {
    return topics.getOrDefault(topic, NOTHING);
  }

  public Set<String> principalsOf(int topic) {
    return knownOf(topic).principals;
  }

  public Set<String> sharersOf(int topic) {
    return knownOf(topic).sharers;
  }

  public boolean areApart(int topic, long producer, long other) {
    return knownOf(topic).apart.contains(producer ^ other);
  }

  public Collection<Doubt> doubtsOf(int topic) {
    return knownOf(topic).doubts.values();
  }

  /** Whether a note of this principal would change anything. */
  public boolean lacks(int topic, String principal) {
    return lacks(principalsOf(topic), principal, MOST_PRINCIPALS);
  }

  private static <T> boolean lacks(Set<T> known, T item, int most) {
    return known.size() < most && !known.contains(item);
  }

  void onDropped(int topic, long producer) {
    dropping.add(topic);
    for (int probe = 0; probe < PROBES; probe++) {
      filter.set(bitOf(producer, probe));
    }
  }

  public boolean mayHaveDropped(int topic, long producer) {
    boolean may = !dropping.isEmpty() && dropping.contains(topic);
    for (int probe = 0; may && probe < PROBES; probe++) {
      may = filter.get(bitOf(producer, probe));
    }
    return may;
  }

  /** A name's ID is a hash already. */
  private static int bitOf(long producer, int probe) {
    return (int) (producer >>> (probe * FILTER_BITS)) & ((1 << FILTER_BITS) - 1);
  }

  /** Empty unless the topic has dropped a name. */
  public byte[] filterOf(int topic) {
    return dropping.contains(topic) ? filter.toByteArray() : new byte[0];
  }

  /** Of these topics. It is empty if there is nothing to tell. */
  public Optional<Image> export(IntPredicate isWanted) {
    Set<Integer> wanted = new TreeSet<>(topics.keySet());
    wanted.addAll(dropping);
    wanted.removeIf(it -> !isWanted.test(it));
    List<OfTopic> notes = wanted.stream().map(this::imageOf).toList();
    byte[] bits = notes.stream().anyMatch(OfTopic::hasDropped) ? filter.toByteArray() : new byte[0];
    return notes.isEmpty() ? Optional.empty() : Optional.of(new Image(notes, bits));
  }

  private OfTopic imageOf(int topic) {
    Known known = knownOf(topic);
    return new OfTopic(
        topic,
        List.copyOf(known.principals),
        List.copyOf(known.sharers),
        List.copyOf(known.apart),
        List.copyOf(known.doubts.values()),
        dropping.contains(topic));
  }

  /** Whether a merge would add anything. */
  public boolean lacks(Image other) {
    BitSet news = BitSet.valueOf(other.filter);
    news.andNot(filter);
    return !news.isEmpty() || other.topics.stream().anyMatch(this::lacks);
  }

  private boolean lacks(OfTopic notes) {
    Known known = knownOf(notes.topic);
    return (notes.hasDropped && !dropping.contains(notes.topic))
        || notes.principals.stream().anyMatch(it -> lacks(known.principals, it, MOST_PRINCIPALS))
        || notes.sharers.stream().anyMatch(it -> lacks(known.sharers, it, MOST_PRINCIPALS))
        || notes.apart.stream().anyMatch(it -> lacks(known.apart, it, MOST_PAIRS))
        || notes.doubts.stream().anyMatch(known::lacks);
  }

  public void merge(Image other) {
    filter.or(BitSet.valueOf(other.filter));
    for (OfTopic notes : other.topics) {
      if (notes.hasDropped) {
        dropping.add(notes.topic);
      }
      Known known = topics.computeIfAbsent(notes.topic, _ -> new Known());
      add(notes.principals, known.principals, MOST_PRINCIPALS);
      add(notes.sharers, known.sharers, MOST_PRINCIPALS);
      add(notes.apart, known.apart, MOST_PAIRS);
      notes.doubts.stream().filter(known::lacks).forEachOrdered(known::add);
    }
  }

  private static <T> void add(List<T> items, Set<T> known, int most) {
    for (T item : items) {
      if (lacks(known, item, most)) {
        known.add(item);
      }
    }
  }

  public void forget(IntPredicate isDeleted) {
    topics.keySet().removeIf(isDeleted::test);
    dropping.removeIf(isDeleted::test);
    if (dropping.isEmpty()) {
      filter.clear();
    }
  }
}
