package dev.braid.history;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a group of copiers makes. Its name says which, and has that copy's ID. */
public enum CopyKind {
  ARCHIVE,
  MIRROR;

  /** In the name of a mirror's copier, before the reason. The source has no other way to know. */
  public static final String GROUPS_STUCK = "; groups are not being mirrored: ";

  /**
   * Empty for any other group, even one with such a name: copiers' groups are relaxed and have no
   * dead letters, and an archive's has its topic of receipts.
   */
  public static Optional<CopyKind> of(GroupInfo group, ClusterView view) {
    return of(group.name())
        .filter(_ -> !group.settings().strict() && group.deadLetters().isEmpty())
        .filter(
            kind ->
                kind == MIRROR
                    || view.topics().stream()
                        .anyMatch(it -> it.name().endsWith("." + group.name())));
  }

  /** What a group of this name may make. */
  public static Optional<CopyKind> of(String group) {
    return Stream.of(values()).filter(it -> group.matches(it + "-[0-9a-f]{8}")).findAny();
  }

  public String groupOf(int id) {
    return this + "-" + HexFormat.of().toHexDigits(id);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
