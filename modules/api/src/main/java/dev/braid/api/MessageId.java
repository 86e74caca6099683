package dev.braid.api;

/** Given before the first attempt, and the same in every delivery. */
public record MessageId(long producer, long counter) {
  /** The reverse of {@link #toString}. Throws {@link IllegalArgumentException} on anything else. */
  public static MessageId parse(String text) {
    if (!text.matches("[0-9a-f]{1,16}--?[0-9]{1,19}")) {
      throw new IllegalArgumentException("'" + text + "' is not a message ID, such as 3f2a9c-17");
    }
    int dash = text.indexOf('-');
    return new MessageId(
        Long.parseUnsignedLong(text.substring(0, dash), 16),
        Long.parseLong(text.substring(dash + 1)));
  }

  @Override
  public String toString() {
    return Long.toHexString(producer) + "-" + counter;
  }
}
