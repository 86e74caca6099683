package dev.braid.broker.lane;

/** What became of an append that went through the log. */
public enum Verdict {
  SAVED,
  ALREADY_SAVED,
  /** Its lane is sealed, or gone. */
  ENDED,
  OUT_OF_ORDER,
  TOO_OLD
}
