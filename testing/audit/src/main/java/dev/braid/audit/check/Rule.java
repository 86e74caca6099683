package dev.braid.audit.check;

/** What a history is checked for. {@code journal/audit.md} says where each is promised. */
public enum Rule {
  ACKNOWLEDGED_IS_STORED,
  STORED_IS_DELIVERED,
  DELIVERED_IS_STORED,
  INTACT,
  REPLICAS_APART,
  SEND_ORDER,
  ACKNOWLEDGEMENT_ORDER,
  NO_GAPS,
  PAUSED_AFTER_FAILURE,
  ONE_CALL_AT_A_TIME,
  REPLAY_ORDER,
  PARENTS_FIRST,
  STORED_ONCE,
  SAME_ID,
  ANSWERED,
  NOT_WRITTEN_IS_TRUE,
  BRIEF,
  QUIET,
  OWNED,
  LINEAGE,
  RECOVERS,
  /** A run with no split, no merge or no acknowledgement proves too little to pass. */
  EXERCISED
}
