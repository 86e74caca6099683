package dev.braid.sim.world;

import dev.braid.protocol.port.Memos;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A machine's memos. They outlive its processes and every change of its disk, but no power cut. */
public final class SimMemos implements Memos {
  private final Machine machine;
  private final Map<String, byte[]> memos = new HashMap<>();

  SimMemos(Machine machine) {
    this.machine = machine;
  }

  @Override
  public boolean areKept() {
    return true;
  }

  @Override
  public Optional<byte[]> read(String folder) {
    return Optional.ofNullable(memos.get(folder));
  }

  @Override
  public void write(String folder, byte[] bytes) {
    if (machine.isUp()) {
      memos.put(folder, bytes);
    }
  }

  @Override
  public void erase(String folder) {
    if (machine.isUp()) {
      memos.remove(folder);
    }
  }

  /** What a snapshot of a whole virtual machine would hold. */
  public Map<String, byte[]> backUp() {
    return Map.copyOf(memos);
  }

  public void restore(Map<String, byte[]> backup) {
    clear();
    memos.putAll(backup);
  }

  void clear() {
    memos.clear();
  }
}
