package dev.braid.sim.fault;

import dev.braid.sim.world.Machine;
import java.util.List;

/** What the {@link Nemesis} must know of the system that it attacks. */
public interface Target {
  List<Machine> nodes();

  List<Machine> clients();

  /** Starts the node's program on a machine where nothing runs. */
  void start(Machine node);

  /** Asks the node's program to stop, which ends its process in due course. */
  void stop(Machine node);

  /** Ends a node for good, if the rest can replace it, and says whether it did. */
  default boolean destroy(Machine node) {
    return false;
  }

  /** Whether every log has all its replicas, each running, trusted and caught up. */
  boolean isWhole();
}
