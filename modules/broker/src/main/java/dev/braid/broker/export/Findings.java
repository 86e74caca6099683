package dev.braid.broker.export;

import java.util.ArrayList;
import java.util.List;

/** What an export could not give, or cannot be sure of, in an operator's words. */
public final class Findings {
  /** As the end of a range of offsets: however many there were. */
  static final long OPEN = Long.MAX_VALUE;

  private final List<String> missing = new ArrayList<>();
  private final List<String> unproven = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  Findings() {}

  /** What the folders show that they lack. */
  public List<String> missing() {
    return missing;
  }

  /** The lanes that may go on in replicas which were not given. */
  public List<String> unproven() {
    return unproven;
  }

  /** None of these means that a saved message is lacking. */
  public List<String> notes() {
    return notes;
  }

  void miss(String what) {
    missing.add(what);
  }

  void doubt(String what) {
    unproven.add(what);
  }

  void note(String what) {
    notes.add(what);
  }

  static String of(long lane, long from, long to, String why) {
    String offsets = to == OPEN ? "from " + from + " on" : from + " to " + (to - 1);
    return "lane " + lane + ", offsets " + offsets + ": " + why;
  }
}
