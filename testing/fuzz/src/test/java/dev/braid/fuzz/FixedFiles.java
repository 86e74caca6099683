package dev.braid.fuzz;

import dev.braid.protocol.port.Files;
import java.util.List;
import java.util.Map;

/** A folder that holds just these bytes. */
public record FixedFiles(Map<String, byte[]> files) implements Files {
  @Override
  public List<String> list() {
    return files.keySet().stream().sorted().toList();
  }

  @Override
  public long size(String file) {
    return files.containsKey(file) ? files.get(file).length : -1;
  }

  @Override
  public boolean read(String file, long at, byte[] into, int from, int length) {
    if (at < 0 || at + length > size(file)) {
      return false;
    }
    System.arraycopy(files.get(file), (int) at, into, from, length);
    return true;
  }

  @Override
  public void settle(String file) {}
}
