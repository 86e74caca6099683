package dev.braid.log.store;

import dev.braid.protocol.codec.Format;

/**
 * Stored bytes have a sound checksum, and this release cannot read them. They are not damaged, so
 * the node must stop rather than repair them.
 */
public final class OtherFormatException extends IllegalStateException {
  private static final long serialVersionUID = 1;
  private static final String MIGRATE = ", or see 'braid cluster migrate --help'";

  private final int format;
  private final String detail;

  /**
   * @param what such as "the file 'term'"
   * @param detail what the reader met, if it knows the format
   */
  public OtherFormatException(String what, int format, String detail) {
    super(
        "the data folder is another release's: this one cannot read %s, which %s. Start the release that wrote it%s"
            .formatted(what, explain(format, detail), format == Format.OLDEST ? MIGRATE : ""));
    this.format = format;
    this.detail = detail;
  }

  static void refuseUnknown(String what, int format) {
    if (!Format.isKnown(format)) {
      throw new OtherFormatException(what, format, "");
    }
  }

  OtherFormatException about(String what) {
    return new OtherFormatException(what, format, detail);
  }

  private static String explain(int format, String detail) {
    if (!Format.isKnown(format)) {
      return "is in format %d; it reads formats %d to %d"
          .formatted(format, Format.OLDEST, Format.CURRENT);
    }
    // Releases before 0.0.2 changed their layout and kept the number.
    return format == Format.OLDEST
        ? "has a layout from before release 0.0.2, such as that of 0.0.1"
        : "holds something that format %d does not have (%s)".formatted(format, detail);
  }
}
