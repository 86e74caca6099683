package dev.braid.cli.command;

import dev.braid.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Lines as bytes, so that a value that is not text is sent as it is. */
final class Lines {
  /** Room for the largest message, with every byte escaped for JSON. */
  private static final int LINE_BYTES = 8 * Limits.MESSAGE_BYTES;

  private final InputStream in;
  private final byte[] buffer = new byte[64 << 10];
  private int at;
  private int end;

  Lines(InputStream in) {
    this.in = in;
  }

  /** The text and a newline, for a single write. */
  static byte[] ended(byte[] text) {
    byte[] line = Arrays.copyOf(text, text.length + 1);
    line[text.length] = '\n';
    return line;
  }

  /** The next line without its newline, or null at the end. */
  byte[] next() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (at < end || refill()) {
      int from = at;
      while (at < end && buffer[at] != '\n') {
        at++;
      }
      line.write(buffer, from, at - from);
      if (line.size() > LINE_BYTES) {
        throw new IllegalArgumentException(
            "it is too long; the limit on a message is " + Limits.MESSAGE_BYTES + " bytes");
      } else if (at < end) {
        at++;
        return line.toByteArray();
      }
    }
    return line.size() == 0 ? null : line.toByteArray();
  }

  /** As {@link #next}, but a last line that has no newline was cut short, and does not count. */
  byte[] nextWhole() throws IOException {
    byte[] line = next();
    return hasEnded() ? null : line;
  }

  /** If so, the last line that it gave had no newline. */
  boolean hasEnded() {
    return end < 0;
  }

  private boolean refill() throws IOException {
    at = 0;
    end = end < 0 ? end : in.read(buffer);
    return end > 0;
  }
}
