package dev.braid.broker.lane;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * What a log knows of names that its watermarks do not show: which principals have had names in
 * each topic, and a Bloom filter of the {@linkplain SpareNames spare names} that it has dropped.
 * Both only grow, and follow a topic's lanes into other logs.
 */
public final class NameNotes {
  public static final int FORMAT = 6;

  /** Of one topic. Each costs a new name one more ID to compute. */
  public static final int MOST_PRINCIPALS = 64;

  /** With 200,000 names in it, the filter takes one other name in 65 for a dropped one. */
  private static final int FILTER_BITS = 21;

  private static final int PROBES = 3;

  public record OfTopic(int topic, List<String> principals, boolean hasDropped) {}

  /** The filter is empty unless one of the topics has dropped a name. */
  public record Image(List<OfTopic> topics, byte[] filter) {}

  private final Map<Integer, Set<String>> principals = new TreeMap<>();

  /** Other topics ignore the filter, so none pays for what another has put in it. */
  private final Set<Integer> dropping = new TreeSet<>();

  private final BitSet filter = new BitSet();

  public static Image ofPrincipal(int topic, String principal) {
    return new Image(List.of(new OfTopic(topic, List.of(principal), false)), new byte[0]);
  }

  public Set<String> principalsOf(int topic) {
    return principals.getOrDefault(topic, Set.of());
  }

  /** Whether a note of this principal would change anything. */
  public boolean lacks(int topic, String principal) {
    Set<String> known = principalsOf(topic);
    return !known.contains(principal) && known.size() < MOST_PRINCIPALS;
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

  /** Of these topics. It is empty if there is nothing to tell. */
  public Optional<Image> export(IntPredicate isWanted) {
    Set<Integer> topics = new TreeSet<>(principals.keySet());
    topics.addAll(dropping);
    topics.removeIf(it -> !isWanted.test(it));
    List<OfTopic> notes =
        topics.stream()
            .map(it -> new OfTopic(it, List.copyOf(principalsOf(it)), dropping.contains(it)))
            .toList();
    byte[] bits = notes.stream().anyMatch(OfTopic::hasDropped) ? filter.toByteArray() : new byte[0];
    return notes.isEmpty() ? Optional.empty() : Optional.of(new Image(notes, bits));
  }

  /** Whether a merge would add anything. */
  public boolean lacks(Image other) {
    BitSet news = BitSet.valueOf(other.filter);
    news.andNot(filter);
    return !news.isEmpty()
        || other.topics.stream()
            .anyMatch(
                it ->
                    (it.hasDropped && !dropping.contains(it.topic))
                        || it.principals.stream().anyMatch(each -> lacks(it.topic, each)));
  }

  void merge(Image other) {
    filter.or(BitSet.valueOf(other.filter));
    for (OfTopic notes : other.topics) {
      if (notes.hasDropped) {
        dropping.add(notes.topic);
      }
      for (String principal : notes.principals) {
        if (lacks(notes.topic, principal)) {
          principals.computeIfAbsent(notes.topic, _ -> new TreeSet<>()).add(principal);
        }
      }
    }
  }

  void forget(IntPredicate isDeleted) {
    principals.keySet().removeIf(isDeleted::test);
    dropping.removeIf(isDeleted::test);
    if (dropping.isEmpty()) {
      filter.clear();
    }
  }
}
