package dev.braid.bench.load;

/**
 * A line from the run to one of its agents.
 *
 * @param nanos the clock's origin for {@code START}; for a fault, how long it lasts
 */
public record Instruction(Verb verb, int worker, long nanos) {
  public enum Verb {
    START,
    KILL_PRODUCER,
    KILL_WORKER,
    FREEZE_WORKER,
    SLOW_CALL,
    REREAD,
    FINISH
  }

  public static Instruction of(Verb verb, long nanos) {
    return new Instruction(verb, 0, nanos);
  }
}
