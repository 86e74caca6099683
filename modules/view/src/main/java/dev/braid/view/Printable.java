package dev.braid.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/** Bytes on one line, for people. */
public final class Printable {
  private Printable() {}

  /** Text as it is, with tabs and line ends escaped; and anything else in hex, after {@code 0x}. */
  public static String of(byte[] bytes) {
    return of(bytes, Integer.MAX_VALUE);
  }

  /** The same, cut to so many characters or bytes. */
  public static String of(byte[] bytes, int most) {
    String text = new String(bytes, UTF_8);
    if (!Arrays.equals(text.getBytes(UTF_8), bytes)
        || text.chars().anyMatch(Printable::isControl)) {
      return "0x" + HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, most));
    }
    int end = text.offsetByCodePoints(0, Math.min(most, text.codePointCount(0, text.length())));
    return text.substring(0, end).replace("\t", "\\t").replace("\n", "\\n").replace("\r", "\\r");
  }

  private static boolean isControl(int character) {
    return Character.isISOControl(character) && "\t\n\r".indexOf(character) < 0;
  }
}
