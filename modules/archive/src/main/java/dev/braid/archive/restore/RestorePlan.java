package dev.braid.archive.restore;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.archive.names.NameTally;
import dev.braid.archive.read.ObjectSearch;
import dev.braid.history.Offsets;
import dev.braid.history.Query;
import dev.braid.history.Span;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The order in which a restore writes messages and creates groups. A group that is created at the
 * topic's end gets all that is written later. So pass 0 has what every group had handled; then each
 * group is created in turn, the slowest first, and followed by a pass of what it had not handled
 * and all later groups had.
 *
 * <p>Each sub-key keeps its order, since what a group has handled is a prefix of it. A group gets
 * again only what it had handled and a later group had not.
 */
public final class RestorePlan {
  private static final int CONCURRENT_READS = 4;

  /** As a pass: what retention had dropped. */
  private static final int EXPIRED = -1;

  private final Archive archive;
  private final Manifest manifest;
  private final Scope scope;
  private final List<TopicState.Group> groups;
  private final long first;
  private final Optional<Archive.Names> names;

  /** The parked sub-keys' messages from before the first manifest. */
  private final List<ObjectSearch.Found> parked;

  public RestorePlan(Archive archive, Manifest manifest, Scope scope) {
    this.archive = archive;
    this.manifest = manifest;
    this.scope = scope;
    this.names = archive.namesFor(manifest.number());
    this.groups =
        manifest.topic().groups().stream()
            .filter(it -> !it.hold().overtaken())
            .sorted(Comparator.comparingDouble(it -> -backlogOf(it)))
            .toList();
    if (scope == Scope.UNHANDLED && groups.isEmpty()) {
      throw new IllegalArgumentException("the topic had no group, so no message was unhandled");
    }
    Archive.Expired expired = archive.expired();
    long oldest = expired.manifests();
    long needed = firstNeeded(scope);
    if (oldest > 0
        && (needed == oldest || groups.stream().anyMatch(it -> lacksParked(it, expired)))) {
      throw new ArchiveException(
          "manifest "
              + manifest.number()
              + " of "
              + archive
              + " needs messages that have expired: restore a later one");
    }
    this.first = scope == Scope.ALL ? oldest : needed;
    this.parked =
        groups.stream()
            .flatMap(it -> it.parked().stream())
            .distinct()
            .flatMap(it -> search(Range.only(it)).in(oldest, first - 1))
            .filter(it -> it.object().isPresent())
            .toList();
  }

  /** About how many archived messages it had yet to handle. */
  private double backlogOf(TopicState.Group group) {
    Offsets handled = Offsets.of(group.handled());
    handled.raise(manifest.topic().expired());
    double messages = 0;
    for (Offsets.Row row : manifest.archived()) {
      for (Span span : handled.ahead(List.of(new Span(row.lane(), row.range(), 0, row.offset())))) {
        messages += (double) (span.to() - span.from()) * span.range().width() / row.range().width();
      }
    }
    return messages;
  }

  private long firstNeeded(Scope wanted) {
    List<Boundary> boundaries =
        wanted == Scope.UNHANDLED ? ofGroups() : List.of(Boundary.ofRetention(manifest));
    return archive.firstManifest(
        manifest.number(), earlier -> !boundaries.stream().allMatch(it -> it.hasPassed(earlier)));
  }

  /** Whether one of its sub-keys was parked already as it passed the messages that have expired. */
  private boolean lacksParked(TopicState.Group group, Archive.Expired expired) {
    OptionalLong spared = archive.sparedBy(expired);
    if (group.parked().isEmpty() || manifest.number() >= spared.orElse(Long.MAX_VALUE)) {
      return false;
    }
    Manifest oldest = archive.manifest(expired.manifests(), manifest);
    long passing =
        archive.firstManifest(
            manifest.number() - 1,
            it ->
                sameIn(it, group)
                    .map(then -> Boundary.of(it, then))
                    .orElseGet(() -> Boundary.ofRetention(it))
                    .hasPassed(oldest));
    Set<Long> doubtful = parkedIn(archive.manifest(passing, manifest), group);
    if (spared.isEmpty()) { // An earlier release's expiry spared what was parked then.
      doubtful.removeAll(parkedIn(archive.newest(), group));
    }
    return group.parked().stream().anyMatch(doubtful::contains);
  }

  private static Set<Long> parkedIn(Manifest other, TopicState.Group group) {
    return new HashSet<>(sameIn(other, group).map(TopicState.Group::parked).orElse(List.of()));
  }

  private static Optional<TopicState.Group> sameIn(Manifest other, TopicState.Group group) {
    return other.topic().groups().stream().filter(it -> it.id() == group.id()).findAny();
  }

  private List<Boundary> ofGroups() {
    return groups.stream().map(it -> Boundary.of(manifest, it)).toList();
  }

  private ObjectSearch search(Range range) {
    return new ObjectSearch(archive, manifest, range, Query.ALL);
  }

  /** Group N is created between pass N and the next. Those that were overtaken are left out. */
  public List<TopicState.Group> groups() {
    return groups;
  }

  /** From each of these positions to the next, every lane is archived equally far. */
  NavigableSet<Long> cuts() {
    return cutsOf(manifest);
  }

  private static NavigableSet<Long> cutsOf(Manifest manifest) {
    NavigableSet<Long> cuts = new TreeSet<>(List.of(Range.ALL.start()));
    manifest.archived().forEach(it -> cuts.addAll(List.of(it.range().start(), it.range().end())));
    return cuts;
  }

  /** The oldest manifest that it reads. */
  long firstManifest() {
    return parked.stream().mapToLong(ObjectSearch.Found::manifest).min().orElse(first);
  }

  /** The messages of a pass, in the order in which to write them. */
  public Stream<List<Page.Item>> pass(int pass) {
    return pass == 0 && scope == Scope.UNHANDLED ? Stream.empty() : read(pass, first, false);
  }

  /** What was known of the named producers at an earlier manifest. */
  PassedNames names() {
    return names.map(archive::read).orElse(PassedNames.NONE);
  }

  /** The messages that those do not tell of, and that no pass brings back. */
  public Stream<List<Page.Item>> leftOut() {
    return scope == Scope.ALL
        ? Stream.empty()
        : read(scope == Scope.UNHANDLED ? 0 : EXPIRED, firstUnnamed(), true);
  }

  private long firstUnnamed() {
    return Math.max(
        archive.expired().manifests(), names.map(it -> it.throughManifest() + 1).orElse(0L));
  }

  /** Saves what a restore of this manifest needs to know of those up to an earlier one. */
  void keepNamesOf(long last) {
    if (firstUnnamed() <= last) {
      NavigableSet<Long> cuts = cutsOf(archive.manifest(last, manifest));
      NameTally tally = new NameTally();
      tally.add(names());
      search(Range.ALL)
          .in(firstUnnamed(), last)
          .flatMap(it -> it.object().stream())
          .gather(Gatherers.mapConcurrent(CONCURRENT_READS, it -> it.read(archive)))
          .forEach(items -> items.forEach(it -> tally.add(it.record(), cuts)));
      long from = Math.max(last, names.map(Archive.Names::fromManifest).orElse(0L));
      archive.add(new Archive.Names(last, from), tally.names());
    }
  }

  /**
   * @param orEarlier whether to read all that the pass's own boundary has passed too
   */
  private Stream<List<Page.Item>> read(int pass, long from, boolean orEarlier) {
    List<Boundary> boundaries = new ArrayList<>(ofGroups());
    boundaries.addFirst(Boundary.ofRetention(manifest));
    return Stream.<Supplier<Stream<ObjectSearch.Found>>>of(
            parked::stream, () -> search(Range.ALL).in(from, manifest.number()))
        .flatMap(Supplier::get)
        .flatMap(it -> it.object().stream())
        .map(it -> it.withSpans(spansOf(pass, boundaries, it.spans(), orEarlier)))
        .filter(it -> !it.spans().isEmpty())
        .gather(Gatherers.mapConcurrent(CONCURRENT_READS, it -> it.read(archive)));
  }

  /** Those that are beyond the pass's own boundary, and no later one. */
  private List<Span> spansOf(
      int pass, List<Boundary> boundaries, List<Span> spans, boolean orEarlier) {
    List<Span> rest = spans;
    for (int level = boundaries.size() - 1; level > 0 || scope != Scope.ALL; level--) {
      if (orEarlier && level == pass) {
        break;
      }
      List<Span> passed = new ArrayList<>();
      List<Span> beyond = new ArrayList<>();
      for (Span span : rest) {
        boundaries.get(level).divide(span, passed, beyond);
      }
      if (level == pass) {
        return beyond;
      }
      rest = passed;
    }
    return rest;
  }
}
