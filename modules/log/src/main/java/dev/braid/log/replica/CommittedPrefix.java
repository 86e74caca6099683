package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.store.Entry;

/** A leader has every entry that was committed before its term, unless two disks have gone back. */
final class CommittedPrefix {
  private CommittedPrefix() {}

  static boolean isContradicted(int log, OpenLog own, LogMessage.Append append) {
    return append.term() >= own.tail.term()
        && (differsAt(own, append.previous())
            || (append.previous().index() < own.appliedIndex()
                && append.frames().stream()
                    .anyMatch(it -> differsAt(own, Entry.parse(log, it).point()))));
  }

  private static boolean differsAt(OpenLog own, Point theirs) {
    Point applied = own.applier.applied();
    return theirs.index() <= applied.index()
        && (theirs.term() > applied.term()
            || (own.tail.entry(theirs.index()) != null && !own.tail.holds(theirs)));
  }
}
