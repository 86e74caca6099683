package dev.braid.broker.lane;

/** What became of an append that went through the log. */
public enum AppendResult {
  SAVED,
  ALREADY_SAVED,
  /** Its lane is sealed, or gone. */
  ENDED,
  /** Its lane is waiting for another log to commit a merge, or abort it. */
  FROZEN,
  OUT_OF_ORDER,
  TOO_OLD
}
