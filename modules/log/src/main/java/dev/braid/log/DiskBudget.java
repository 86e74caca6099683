package dev.braid.log;

import dev.braid.protocol.port.Disk;

/**
 * A node's free disk space, less what its replicas are about to write. Every large write is charged
 * here first, so that replicas that decide at the same moment cannot each take the same space.
 *
 * <p>Only two things may use the reserve. A replica without which its log cannot commit may catch
 * up on five eighths of it ({@link DiskSpace#borrowableBytes}). Copies that replace larger files
 * may take a quarter of what is free ({@link #scratchBytes}). So over a quarter is left for
 * commits.
 */
public final class DiskBudget {
  private static final int SCRATCH_DIVISOR = 4;

  /** The bytes that one writer has yet to write. */
  public final class Charge {
    private long bytes;

    private Charge() {}

    public void set(long value) {
      chargedBytes += value - bytes;
      bytes = value;
    }
  }

  private final Disk disk;
  private long chargedBytes;

  public DiskBudget(Disk disk) {
    this.disk = disk;
  }

  public Charge newCharge() {
    return new Charge();
  }

  public DiskSpace space(long reserveBytes) {
    return new DiskSpace(Math.max(0, disk.freeBytes() - chargedBytes), reserveBytes);
  }

  /**
   * The room for a copy that will replace larger files. A write to a full disk blocks its queue, so
   * copies that together filled the disk could never delete their sources.
   */
  public long scratchBytes() {
    return disk.freeBytes() / SCRATCH_DIVISOR - chargedBytes;
  }
}
