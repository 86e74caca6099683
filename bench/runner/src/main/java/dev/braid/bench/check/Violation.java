package dev.braid.bench.check;

import java.util.Locale;

/** The ways in which a run can be unsafe. */
public enum Violation {
  /** Acknowledged or delivered, and then not in the topic; or never delivered to some group. */
  LOST,
  /** Delivered, but never sent, sent with other bytes, or refused as not written. */
  PHANTOM,
  /** Delivered after a message of its sub-key that should have followed it, or replayed so. */
  REORDERED,
  /** Skipped, while a later message of its sub-key went through. */
  GAPS,
  /** Found at two places in the topic. */
  STORED_TWICE,
  /** Delivered with an ID other than its first. */
  CHANGED_ID,
  /** A lane delivered from before the group had finished one of its ancestors. */
  CHILD_BEFORE_PARENT,
  /** Positions with no lane or with two, or a message in a lane that does not own it. */
  UNOWNED_RANGES,
  /** One sub-key in two handler calls at once, though neither worker was killed or paused. */
  HANDLED_AT_ONCE;

  /** As the report spells it. */
  public String field() {
    return name().toLowerCase(Locale.ROOT);
  }
}
