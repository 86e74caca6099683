package dev.braid.log.store;

/** A file is sound, and was written by a version whose format this one cannot read. */
public final class OtherFormatException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  OtherFormatException(String file, int found, int readable) {
    super(
        ("the data folder is another version's: this one reads format %d, and cannot read its file"
                + " '%s', which is in format %d. Start the version that wrote it")
            .formatted(readable, file, found));
  }
}
