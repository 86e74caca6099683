package dev.braid.archive.mirror;

import dev.braid.history.CopyKind;
import dev.braid.protocol.model.GroupInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the source's groups that are like a mirror's, and are not proved to be one. A standby
 * follows those. See journal/bugs/switch-leaves-a-group-named-like-a-mirror.md.
 */
final class Lookalikes {
  private final GroupInfo own;
  private final Set<Integer> proved = new HashSet<>();

  Lookalikes(GroupInfo own) {
    this.own = own;
  }

  /** A standby has no mirror, so each of these follows a group of its source. */
  static Set<Integer> allAt(SiteTopic standby) {
    return standby.likeMirrors().stream().map(GroupInfo::id).collect(Collectors.toSet());
  }

  /** Only fresh proof ends a follower, or one copier would delete what another creates. */
  Set<Integer> at(SiteTopic source, SiteTopic standby) {
    Set<Integer> doubtful =
        source.likeMirrors().stream()
            .filter(it -> !it.name().equals(own.name()))
            .filter(it -> !proved.contains(it.id()) || standby.group(it.name()).isPresent())
            .map(GroupInfo::id)
            .collect(Collectors.toCollection(HashSet::new));
    if (!doubtful.isEmpty()) {
      Set<Integer> mirrors = CopyKind.withMirrorsCopiers(source.admin().inspect(source.view()));
      doubtful.removeAll(mirrors);
      proved.addAll(mirrors);
      proved.retainAll(allAt(source));
    }
    return doubtful;
  }
}
