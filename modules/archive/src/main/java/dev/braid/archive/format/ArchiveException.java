package dev.braid.archive.format;

/** Part of an archive is missing or damaged, or it cannot go on. Trying again will not help. */
public final class ArchiveException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public ArchiveException(String message) {
    super(message);
  }
}
