package dev.braid.sim.fault;

import dev.braid.sim.world.Machine;
import java.util.List;
import java.util.Optional;

/** What the {@link Nemesis} must know of the system that it attacks. */
public interface Target {
  /** Those that have not been destroyed. */
  List<Machine> nodes();

  /** The nodes in this one's zone, itself included. */
  default List<Machine> zoneOf(Machine node) {
    return List.of(node);
  }

  /** Those that are running. */
  default List<Machine> clients() {
    return List.of();
  }

  default boolean isClient(Machine machine) {
    return false;
  }

  /** Whether a frame between nodes says which segments its sender has. */
  default boolean listsSegments(byte[] frame) {
    return false;
  }

  /** Starts the node's program on a machine where nothing runs. */
  void start(Machine node);

  /** Asks the node's program to stop, which ends its process in due course. */
  void stop(Machine node);

  /** Whether the promises cover the loss of this node's disk, if no other is lost. */
  boolean mayLose(Machine node);

  /** Until then its nodes start with {@code --format}, so several empty disks found another. */
  default boolean hasFormed() {
    return true;
  }

  /** Ends a node for good, if it can be replaced, and says whether it did. */
  default boolean destroy(Machine node) {
    return false;
  }

  /** Starts a node's ID on a new machine, which it returns, and leaves the old one as it is. */
  default Optional<Machine> replace(Machine node) {
    return Optional.empty();
  }

  /** Starts a node that is never among {@link #nodes}, and that the cluster can do without. */
  default Optional<Machine> addSpareNode() {
    return Optional.empty();
  }

  /** For a node that has been destroyed. Returns the task that stops the new cluster. */
  default Runnable foundAnotherClusterOn(Machine machine) {
    return () -> {};
  }

  /** Whether every log has all its replicas, each running, trusted and caught up. */
  boolean isWhole();
}
