package dev.braid.history;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Partitioning;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a group of copiers makes. Its name says which, and has that copy's ID. */
public enum CopyKind {
  ARCHIVE,
  MIRROR,
  /** Its group has one name, {@link Partitioning#COPIERS}, which no other can have. */
  PARTITIONS;

  /** Begins the name of a mirror's copier. */
  public static final String MIRRORS_COPIER = "braid mirror, process ";

  /** In the name of a mirror's copier, before the reason. The source has no other way to know. */
  public static final String GROUPS_STUCK = "; groups are not being mirrored: ";

  /**
   * Empty for any other group, even one with such a name: copiers' groups are relaxed and have no
   * dead letters, and an archive's has its topic of receipts. But an older client may have made one
   * that is just like a mirror's: see {@link #withMirrorsCopiers}.
   */
  public static Optional<CopyKind> of(GroupInfo group, ClusterView view) {
    if (group.name().equals(Partitioning.COPIERS)) {
      return Optional.of(PARTITIONS);
    }
    return of(group.name())
        .filter(_ -> group.mayBeOfCopiers())
        .filter(
            kind ->
                kind == MIRROR
                    || view.topics().stream()
                        .anyMatch(it -> it.name().endsWith("." + group.name())));
  }

  public static boolean mayBeAMirrors(GroupInfo group, ClusterView view) {
    return of(group, view).equals(Optional.of(MIRROR));
  }

  /** The groups that are proved to be mirrors', by a copier that has joined each. */
  public static Set<Integer> withMirrorsCopiers(List<NodeReport> reports) {
    return reports.stream()
        .flatMap(it -> it.workers().stream())
        .filter(it -> it.name().startsWith(MIRRORS_COPIER))
        .map(NodeReport.OfWorker::group)
        .collect(Collectors.toSet());
  }

  /** For the operator, about a group that was copied for want of that proof. */
  public static String doubtAbout(String group) {
    return "group "
        + group
        + " was copied, since no mirror's copier was in it. If it was a stopped mirror's, delete it"
        + " from the new topic, whose retention it holds";
  }

  /** What a group of this name may make. */
  public static Optional<CopyKind> of(String group) {
    return group.equals(Partitioning.COPIERS)
        ? Optional.of(PARTITIONS)
        : Stream.of(ARCHIVE, MIRROR).filter(it -> group.matches(it + "-[0-9a-f]{8}")).findAny();
  }

  public String groupOf(int id) {
    return this + "-" + HexFormat.of().toHexDigits(id);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
