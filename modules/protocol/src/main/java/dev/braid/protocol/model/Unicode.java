package dev.braid.protocol.model;

/** Refuses text that UTF-8 cannot hold. Java would write '?', and two names could become one. */
public final class Unicode {
  private Unicode() {}

  /** Throws {@link IllegalArgumentException} if the text has half of a surrogate pair. */
  public static String require(String text, String what) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at)) && !isPaired(text, at)) {
        throw new IllegalArgumentException(
            "the " + what + " has half of a surrogate pair, at index " + at);
      }
    }
    return text;
  }

  /** Whether it has U+FFFD, which a decoder puts in place of bytes that are not text. */
  public static boolean hasLostBytes(String text) {
    return text.contains("\ufffd");
  }

  private static boolean isPaired(String text, int at) {
    return Character.isSupplementaryCodePoint(text.codePointAt(at))
        || Character.isSupplementaryCodePoint(text.codePointBefore(at + 1));
  }
}
