package dev.braid.sim.world;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Folder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A machine's disk, which outlives its processes, and all that can go wrong with it. */
public final class SimDisk implements Disk {
  public static final long PLENTY = 1L << 40;

  /** Ways in which synced bytes go bad. */
  public enum Damage {
    FLIPPED_BIT,
    TRUNCATED,
    ZEROED_CHUNK,
    MISPLACED_CHUNK,
    DELETED,
    /** Reads of a range fail, as with a bad sector. */
    UNREADABLE
  }

  /** The whole disk at one moment, to be rolled back to. */
  public static final class Backup {
    private final NavigableMap<String, NavigableMap<String, SimFile>> folders;

    private Backup(NavigableMap<String, NavigableMap<String, SimFile>> folders) {
      this.folders = folders;
    }
  }

  private record Path(String folder, String file) {}

  private final World world;
  private final Machine machine;
  private final Dice dice;
  private NavigableMap<String, NavigableMap<String, SimFile>> folders = new TreeMap<>();
  private Consumer<byte[]> onDurable = bytes -> {};
  private long stalledUntil;
  private long syncNanos = 400_000;
  private long syncsEndAt;
  private long slowerSyncsEndAt;
  private long readNanos;
  private long syncNanosPerRead;
  private boolean steady;
  private int readsUnderWay;
  private long freeBytes = PLENTY;
  private long bytesRead;
  private boolean failing;

  SimDisk(World world, Machine machine, Dice dice) {
    this.world = world;
    this.machine = machine;
    this.dice = dice;
  }

  @Override
  public List<String> folders() {
    return List.copyOf(folders.keySet());
  }

  @Override
  public Folder open(String folder) {
    if (machine.isUp()) {
      files(folder);
    }
    return new SimFolder(world, this, machine.process(), folder, dice.fork());
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  /** Leaves only this much room, as another program's files might. {@link #PLENTY} undoes it. */
  public void leaveFree(long bytes) {
    world.say(machine + " has " + bytes + " bytes free");
    freeBytes = bytes;
  }

  /** All that its programs have asked to read, as if there were no page cache. */
  public long bytesRead() {
    return bytesRead;
  }

  /** The typical time that a sync takes. Writes and reads take a fraction of it. */
  public void syncTime(long nanos) {
    slowerSyncsEndAt = nanos < syncNanos ? syncsEndAt : slowerSyncsEndAt;
    syncNanos = nanos;
  }

  /** The same, without the one sync in 64 that takes up to ten times as long. */
  public void steadySyncTime(long nanos) {
    syncNanos = nanos;
    steady = true;
  }

  long drawSyncNanos(Dice from, int share) {
    long typical = syncNanos() / share;
    long nanos = steady ? from.between(typical / 2, typical * 3 / 2) : from.around(typical);
    syncsEndAt = Math.max(syncsEndAt, world.now() + nanos);
    return nanos;
  }

  /** Whether its process still waits for a sync that began before the disk became faster. */
  public boolean isInASlowerSync() {
    return machine.isUp() && world.now() < slowerSyncsEndAt;
  }

  /** A new process waits for no sync of an earlier one. */
  void onBoot() {
    syncsEndAt = 0;
    slowerSyncsEndAt = 0;
  }

  /** Each read takes this much longer, and while it lasts, syncs take {@code syncNanos} longer. */
  public void readTime(long nanos, long syncNanos) {
    readNanos = nanos;
    syncNanosPerRead = syncNanos;
  }

  /**
   * The next sync fails and stops the process. What it covered is lost or torn, though it may stay
   * readable in the page cache.
   */
  public void failNextSync(boolean fail) {
    failing = fail;
  }

  /** Shows the observer the bytes of each write as they become durable. */
  public void onDurable(Consumer<byte[]> observer) {
    onDurable = observer;
  }

  public void wipe() {
    restore(new Backup(new TreeMap<>()));
  }

  public Backup backUp() {
    return new Backup(copyOf(folders));
  }

  public void restore(Backup backup) {
    check(!machine.isUp(), "a disk can be swapped only while nothing runs");
    world.say(machine + (backup.folders.isEmpty() ? " is wiped" : " is rolled back"));
    freeBytes += usedBytes();
    folders = copyOf(backup.folders);
    freeBytes = Math.max(0, freeBytes - usedBytes());
  }

  public long usedBytes() {
    return folders.values().stream()
        .flatMap(files -> files.values().stream())
        .mapToLong(SimFile::size)
        .sum();
  }

  /** Damages a file whose folder and name pass the test, running or not. False if there is none. */
  public boolean damage(Damage damage, BiPredicate<String, String> test) {
    List<Path> paths = paths(test);
    if (paths.isEmpty()) {
      return false;
    }
    Path path = dice.pick(paths);
    SimFile file = files(path.folder).get(path.file);
    int at = dice.nextInt(file.size());
    byte[] chunk = new byte[(int) dice.scale(1, file.size() - at)];
    world.say(machine + " damage: " + damage + " at " + at + " of " + file.size() + " in " + path);
    switch (damage) {
      case DELETED -> files(path.folder).remove(path.file);
      case TRUNCATED -> file.alter(content -> content.resize(Math.min(content.size, at)));
      case UNREADABLE -> file.makeUnreadable(at, at + chunk.length);
      case ZEROED_CHUNK -> overwrite(file, at, chunk);
      case FLIPPED_BIT -> {
        file.read(at, chunk, 0, chunk.length);
        chunk[0] ^= (byte) (1 << dice.nextInt(8));
        overwrite(file, at, chunk);
      }
      case MISPLACED_CHUNK -> {
        Path other = dice.pick(paths((folder, name) -> true));
        SimFile source = files(other.folder).get(other.file);
        int length = Math.min(chunk.length, source.size());
        source.read(dice.between(0, source.size() - length), chunk, 0, length);
        overwrite(file, at, chunk);
      }
    }
    return true;
  }

  /** Spoils a range of one file: reads of it fail, or else return zeros. */
  public void spoil(String folder, String name, int from, int to, boolean unreadable) {
    SimFile file = files(folder).get(name);
    if (unreadable) {
      file.makeUnreadable(from, to);
    } else {
      overwrite(file, from, new byte[to - from]);
    }
  }

  /** Leaves an empty mount point, as when a node starts before its volume is mounted. */
  public Backup unmount() {
    Backup volume = backUp();
    wipe();
    return volume;
  }

  private static void overwrite(SimFile file, int at, byte[] chunk) {
    file.alter(content -> content.write(at, chunk, 0, chunk.length));
  }

  private List<Path> paths(BiPredicate<String, String> test) {
    List<Path> paths = new ArrayList<>();
    for (String folder : folders.keySet()) {
      for (Map.Entry<String, SimFile> file : files(folder).entrySet()) {
        if (file.getValue().size() > 0 && test.test(folder, file.getKey())) {
          paths.add(new Path(folder, file.getKey()));
        }
      }
    }
    return paths;
  }

  private static NavigableMap<String, NavigableMap<String, SimFile>> copyOf(
      NavigableMap<String, NavigableMap<String, SimFile>> folders) {
    NavigableMap<String, NavigableMap<String, SimFile>> copy = new TreeMap<>(folders);
    copy.replaceAll((name, files) -> new TreeMap<>(files));
    copy.values().forEach(files -> files.replaceAll((name, file) -> file.copy()));
    return copy;
  }

  void losePageCache() {
    for (Map<String, SimFile> files : folders.values()) {
      files.values().removeIf(file -> !file.losePageCache(dice, onDurable));
    }
    folders.values().removeIf(files -> files.isEmpty() && dice.nextBoolean());
  }

  /** False if the sync failed, in which case the process is gone. */
  boolean sync(Iterable<SimFile> files) {
    if (failing) {
      failing = false;
      world.say("a sync fails on " + machine);
      machine.kill();
      if (dice.nextBoolean()) {
        losePageCache();
      } else {
        files.forEach(SimFile::failSync);
      }
      return false;
    }
    files.forEach(file -> file.sync(onDurable));
    return true;
  }

  /** Takes room, or with a negative amount gives it back. False if there is not enough. */
  boolean allot(long bytes) {
    boolean fits = bytes <= freeBytes;
    freeBytes -= fits ? bytes : 0;
    return fits;
  }

  NavigableMap<String, SimFile> files(String folder) {
    return folders.computeIfAbsent(folder, name -> new TreeMap<>());
  }

  NavigableMap<String, SimFile> filesIfAny(String folder) {
    NavigableMap<String, SimFile> files = folders.get(folder);
    return files == null ? new TreeMap<>() : files;
  }

  void remove(String folder) {
    filesIfAny(folder).values().forEach(file -> allot(-file.size()));
    folders.remove(folder);
  }

  void countRead(int bytes) {
    bytesRead += bytes;
  }

  /** Carries out no change for this long. */
  public void stall(long nanos) {
    stalledUntil = world.now() + nanos;
  }

  boolean isStalled() {
    return world.now() < stalledUntil;
  }

  long syncNanos() {
    return syncNanos + readsUnderWay * syncNanosPerRead;
  }

  /** Starts a read, and returns how long it will take. */
  long beginRead(Dice dice) {
    long nanos = readNanos + dice.around(syncNanos / 8);
    if (syncNanosPerRead > 0) {
      readsUnderWay++;
      world.after(nanos, () -> readsUnderWay--);
    }
    return nanos;
  }
}
