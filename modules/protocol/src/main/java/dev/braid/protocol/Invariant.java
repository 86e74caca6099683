package dev.braid.protocol;

/** Checks that are always on. A broken invariant stops the node, since going on could spread it. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new AssertionError(what);
    }
  }

  public static void check(boolean holds, String what, long actual, long expected) {
    if (!holds) {
      throw new AssertionError(what + ": " + actual + " against " + expected);
    }
  }
}
