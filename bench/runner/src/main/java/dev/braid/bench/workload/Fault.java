package dev.braid.bench.workload;

import java.util.Locale;

/**
 * Something that goes wrong during a run.
 *
 * @param atSeconds when, or null if it waits for its {@code trigger}
 * @param forSeconds how long until it is undone, or null for never
 */
public record Fault(Double atSeconds, Trigger trigger, Action action, Aim aim, Double forSeconds) {

  /** What is done. */
  public enum Action {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ONE_WAY,
    SLOW_DISK,
    FULL_DISK,
    CORRUPT,
    BRIDGE,
    CUT_CLIENTS,
    SLOW_CPU,
    WRONG_CLOCK,
    SLOW_CALL,
    ADD_BROKER,
    ROLLBACK;

    /** Whether the victim's disk can no longer be believed. */
    public boolean destroysData() {
      return this == WIPE || this == CORRUPT || this == ROLLBACK;
    }

    public boolean endsTheProcess() {
      return this == KILL || destroysData();
    }

    /**
     * Whether the victim is of no use to a majority while it lasts. A full disk can save nothing. A
     * bridged node still reaches half of the others.
     */
    public boolean takesDown() {
      return switch (this) {
        case KILL, PAUSE, ISOLATE, WIPE, ONE_WAY, FULL_DISK, CORRUPT, ROLLBACK -> true;
        case SLOW_DISK, BRIDGE, CUT_CLIENTS, SLOW_CPU, WRONG_CLOCK, SLOW_CALL, ADD_BROKER -> false;
      };
    }

    /** As a workload file spells it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Whom it is done to. */
  public enum Victim {
    LEADER,
    FOLLOWER,
    CONTROLLER,
    RANDOM,
    ZONE,
    ALL,
    WORKER,
    PRODUCER,
    NOBODY;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean isClient() {
      return this == WORKER || this == PRODUCER;
    }
  }

  /** A kind of victim, and the key or group that picks it out (otherwise null). */
  public record Aim(Victim victim, String name) {
    @Override
    public String toString() {
      return name == null ? victim.word() : victim.word() + ":" + name;
    }
  }

  /** The start of a key's {@code nth} split, or of its {@code nth} merge. */
  public record Trigger(boolean merge, String key, int nth) {
    @Override
    public String toString() {
      return (merge ? "merge " : "split ") + nth + " of " + key;
    }
  }
}
