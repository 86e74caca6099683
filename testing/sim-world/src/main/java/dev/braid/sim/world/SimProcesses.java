package dev.braid.sim.world;

import dev.braid.protocol.port.Processes;
import java.util.ArrayList;
import java.util.List;

/**
 * A machine's memory lists its last few processes, until its power is cut. Its disk lists them as
 * of the last start or orderly stop.
 */
final class SimProcesses implements Processes {
  private static final int MOST = 16;

  private final Machine machine;
  private final List<Long> inMemory = new ArrayList<>();
  List<Long> onDisk = List.of();
  private int starts;

  SimProcesses(Machine machine) {
    this.machine = machine;
  }

  @Override
  public long own() {
    return (machine.index() + 1L) << 32 | starts;
  }

  @Override
  public long offer() {
    if (machine.isUp() && !inMemory.contains(own())) {
      inMemory.addFirst(own());
      inMemory.subList(Math.min(MOST, inMemory.size()), inMemory.size()).clear();
    }
    return own();
  }

  @Override
  public boolean hasEnded(long process) {
    return onDisk.contains(process);
  }

  void onStart() {
    save();
    starts++;
  }

  void save() {
    List<Long> all = new ArrayList<>(inMemory);
    all.addAll(onDisk);
    onDisk = all.stream().distinct().limit(MOST).toList();
  }

  void onPowerCut() {
    inMemory.clear();
  }
}
