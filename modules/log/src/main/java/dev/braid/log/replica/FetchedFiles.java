package dev.braid.log.replica;

import dev.braid.log.store.Recovery;
import dev.braid.protocol.port.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A folder's files as they will be once those that a refill has fetched have their own names. */
final class FetchedFiles implements Files {
  private final Files files;
  private final Set<String> names;

  FetchedFiles(Files files) {
    this.files = files;
    this.names = new HashSet<>(files.list());
  }

  private String actual(String file) {
    return names.contains(file + Recovery.FETCHED) ? file + Recovery.FETCHED : file;
  }

  @Override
  public List<String> list() {
    return names.stream().map(it -> it.replace(Recovery.FETCHED, "")).distinct().sorted().toList();
  }

  @Override
  public long size(String file) {
    return files.size(actual(file));
  }

  @Override
  public boolean read(String file, long at, byte[] into, int from, int length) {
    return files.read(actual(file), at, into, from, length);
  }

  @Override
  public void settle(String file) {
    files.settle(actual(file));
  }
}
