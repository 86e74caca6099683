package dev.braid.bench.check;

import java.util.Locale;

/** What a message's key has to do with the sale. Latency is judged for each class apart. */
public enum KeyClass {
  HOT,
  LARGEST,
  LANE_MATES,
  NEW_NEIGHBOURS,
  OTHERS,
  EXCUSED;

  /** Whether promise 6 covers it. */
  public boolean isQuiet() {
    return this != HOT && this != EXCUSED;
  }

  /** As the report spells it. */
  public String field() {
    return name().toLowerCase(Locale.ROOT);
  }
}
