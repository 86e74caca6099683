package dev.braid.sim.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A file twice over: as reads see it, and as it would be found after a power loss. */
final class SimFile {
  private record Write(int at, byte[] bytes) {}

  /** Bytes that grow with zeros. */
  static final class Content {
    byte[] bytes = {};
    int size;

    void write(int at, byte[] from, int start, int length) {
      resize(Math.max(size, at + length));
      System.arraycopy(from, start, bytes, at, length);
    }

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
      } else if (newSize < size) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    Content copy() {
      Content copy = new Content();
      copy.write(0, bytes, 0, size);
      return copy;
    }
  }

  private final List<Write> unsynced = new ArrayList<>();
  private Content cached = new Content();
  private Content durable = new Content();
  private boolean existsDurably;

  /** Reads of this range fail, until the file is cut short of it or replaced. */
  private int badFrom;

  private int badTo;

  /** The page cache holds writes that a failed sync marked clean. */
  private boolean cacheIsAhead;

  int size() {
    return cached.size;
  }

  boolean read(long at, byte[] into, int from, int length) {
    if (at < 0 || at + length > cached.size || (at < badTo && badFrom < at + length)) {
      return false;
    }
    System.arraycopy(cached.bytes, (int) at, into, from, length);
    return true;
  }

  void write(int at, byte[] bytes) {
    cached.write(at, bytes, 0, bytes.length);
    unsynced.add(new Write(at, bytes));
  }

  void sync(Consumer<byte[]> onDurable) {
    for (Write write : unsynced) {
      durable.write(write.at, write.bytes, 0, write.bytes.length);
      onDurable.accept(write.bytes);
    }
    unsynced.clear();
    existsDurably = true;
  }

  /** As Linux does: the writes stay readable, and no later sync writes them. */
  void failSync() {
    unsynced.clear();
    cacheIsAhead = true;
  }

  /** Only after a sync. */
  void dropCache() {
    if (cacheIsAhead) {
      cacheIsAhead = false;
      cached = durable.copy();
    }
  }

  void makeUnreadable(int from, int to) {
    badFrom = from;
    badTo = to;
  }

  void truncate(int size) {
    alter(content -> content.resize(Math.min(size, content.size)));
    badTo = size <= badFrom ? 0 : badTo;
  }

  /** Changes what is cached and what is durable alike. */
  void alter(Consumer<Content> change) {
    change.accept(cached);
    change.accept(durable);
  }

  /**
   * Each unsynced write lands, vanishes or tears, whatever the others did. False if no file is
   * left.
   */
  boolean losePageCache(Dice dice, Consumer<byte[]> onDurable) {
    if (!existsDurably && dice.nextBoolean()) {
      return false;
    }
    double landing = dice.pick(List.of(0.0, 0.0, 0.5, 0.9));
    for (Write write : unsynced) {
      if (dice.chance(landing)) {
        durable.write(write.at, write.bytes, 0, write.bytes.length);
      } else if (dice.chance(0.3)) {
        tear(write, dice);
      }
    }
    if (dice.chance(0.2)) {
      durable.resize(Math.max(durable.size, cached.size)); // The length landed without the bytes.
    }
    unsynced.stream().filter(this::hasLanded).forEach(write -> onDurable.accept(write.bytes));
    unsynced.clear();
    existsDurably = true;
    cacheIsAhead = false;
    cached = durable.copy();
    return true;
  }

  private boolean hasLanded(Write write) {
    int end = write.at + write.bytes.length;
    return end <= durable.size
        && Arrays.equals(durable.bytes, write.at, end, write.bytes, 0, write.bytes.length);
  }

  private void tear(Write write, Dice dice) {
    int cut = dice.between(0, write.bytes.length);
    switch (dice.nextInt(3)) {
      case 0 -> durable.write(write.at, write.bytes, 0, cut);
      case 1 -> durable.write(write.at + cut, write.bytes, cut, write.bytes.length - cut);
      default -> {
        byte[] garbage = new byte[cut];
        dice.nextBytes(garbage);
        durable.write(write.at, garbage, 0, cut);
      }
    }
  }

  /** What is durable of the file, as a snapshot of the device would have it. */
  SimFile copy() {
    SimFile copy = new SimFile();
    copy.cached = durable.copy();
    copy.durable = durable.copy();
    copy.existsDurably = true;
    return copy;
  }
}
