package dev.braid.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that a person may have saved from an editor: credentials, rules or settings. */
public final class TextFile {
  private static final String BYTE_ORDER_MARK = "\ufeff";

  private TextFile() {}

  /**
   * Bytes that are not UTF-8 become U+FFFD, which does no harm in a comment.
   *
   * @throws IllegalArgumentException if it cannot be read
   */
  public static String read(Path file) {
    String text;
    try {
      text = new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
    if (text.indexOf('\0') >= 0) {
      throw new IllegalArgumentException(
          "cannot read " + file + ": it has NUL bytes, as UTF-16 does; save it as UTF-8");
    }
    return text.replace(BYTE_ORDER_MARK, ""); // Files that were joined have one each.
  }
}
