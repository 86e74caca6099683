package dev.braid.cli.command;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The lines of a file that a person may have saved, without the marks that its editor added. */
final class InputLines {
  private static final byte[] UTF_8_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final byte[] UTF_16LE_MARK = {(byte) 0xFF, (byte) 0xFE};
  private static final byte[] UTF_16BE_MARK = {(byte) 0xFE, (byte) 0xFF};

  private final Lines lines;
  private boolean isAtStart = true;

  InputLines(InputStream in) {
    this.lines = new Lines(in);
  }

  /**
   * Null at the end. Any line may have a byte order mark, since files that were joined have one
   * each.
   *
   * @throws IllegalArgumentException if newlines do not cut this input into its lines
   */
  byte[] next() throws IOException {
    byte[] line = lines.next();
    if (line == null) {
      return null;
    } else if (isAtStart) {
      isAtStart = false;
      requireNewlines(line);
    }
    int from = begins(line, UTF_8_MARK) ? UTF_8_MARK.length : 0;
    int to = line.length > 0 && line[line.length - 1] == '\r' ? line.length - 1 : line.length;
    if (from == to && lines.hasEnded()) {
      return null;
    }
    return to - from == line.length ? line : Arrays.copyOfRange(line, from, to);
  }

  private void requireNewlines(byte[] first) {
    if (begins(first, UTF_16LE_MARK) || begins(first, UTF_16BE_MARK)) {
      throw new IllegalArgumentException("the input is UTF-16; save it as UTF-8");
    } else if (lines.hasEnded()
        && IntStream.range(0, first.length - 1).anyMatch(at -> first[at] == '\r')) {
      throw new IllegalArgumentException(
          "the input has carriage returns and no newline; save it with LF or CRLF line ends");
    }
  }

  private static boolean begins(byte[] line, byte[] mark) {
    return line.length >= mark.length && Arrays.equals(line, 0, mark.length, mark, 0, mark.length);
  }
}
