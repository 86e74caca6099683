package dev.braid.broker.lane;

/** What became of an append that went through the log. */
public enum Verdict {
  SAVED,
  ALREADY_SAVED,
  /** Its lane is sealed, or gone. */
  ENDED,
  /** Its lane is waiting for another log to decide a merge, or to send watermarks. */
  FROZEN,
  OUT_OF_ORDER,
  TOO_OLD
}
