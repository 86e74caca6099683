package dev.braid.broker.lane;

/** A file of a segment is damaged, or has been dropped or compacted since the read began. */
public final class UnreadableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final int segment;
  public final String file;

  public UnreadableException(int segment, String file) {
    super(file, null, false, false);
    this.segment = segment;
    this.file = file;
  }
}
