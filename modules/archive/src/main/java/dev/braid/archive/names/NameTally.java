package dev.braid.archive.names;

import dev.braid.client.Admin;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Merges what logs, and records, show of a topic's named producers. */
public final class NameTally {
  private record Name(long producer, Range range) {}

  private final Set<String> principals = new TreeSet<>();
  private final Set<String> sharers = new TreeSet<>();
  private final Set<Long> apart = new TreeSet<>();
  private final Map<Name, PassedNumber> passed = new HashMap<>();
  private final BitSet dropped = new BitSet();

  public void add(PassedNames names) {
    principals.addAll(names.principals());
    sharers.addAll(names.sharers());
    apart.addAll(names.apart());
    names.passed().forEach(this::add);
    dropped.or(BitSet.valueOf(names.dropped()));
  }

  /**
   * @param cuts from each to the next, the copy has a prefix of what the source stored
   */
  public void add(byte[] record, NavigableSet<Long> cuts) {
    if (Records.producer(record, 0) > 0 && Records.isNumbered(record, 0, record.length)) {
      long position = Records.position(record, 0, record.length);
      long end = Objects.requireNonNullElse(cuts.higher(position), Range.ALL.end());
      add(PassedNumber.of(record, new Range(cuts.floor(position), end)));
    }
  }

  private void add(PassedNumber number) {
    var name = new Name(number.producer(), number.range());
    passed.merge(name, number, (a, b) -> a.number() >= b.number() ? a : b);
  }

  public int size() {
    return passed.size();
  }

  public PassedNames names() {
    List<PassedNumber> needed = passed.values().stream().filter(this::isNeeded).toList();
    return new PassedNames(
        List.copyOf(principals),
        List.copyOf(sharers),
        apart.stream().limit(Limits.LIST_ITEMS).toList(),
        needed,
        dropped.toByteArray());
  }

  /** Not if the name has passed a higher number at every position. */
  private boolean isNeeded(PassedNumber number) {
    return passed.getOrDefault(new Name(number.producer(), Range.ALL), number).number()
        <= number.number();
  }

  /** Tells each log that has one of these lanes what it needs for them. */
  public static void tell(Admin admin, Collection<LaneInfo> open, PassedNames names) {
    for (var lanes : open.stream().collect(Collectors.groupingBy(LaneInfo::log)).values()) {
      long lane = lanes.getFirst().id();
      if (!names.principals().isEmpty() || names.dropped().length > 0) {
        admin.importNumbers(lane, names.withoutNumbers());
      }
      names.passed().stream()
          .filter(it -> lanes.stream().anyMatch(each -> each.range().overlaps(it.range())))
          .gather(Gatherers.windowFixed(Limits.LIST_ITEMS))
          .forEach(it -> admin.importNumbers(lane, PassedNames.of(it)));
    }
  }
}
