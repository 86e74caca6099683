package dev.braid.protocol.model;

/**
 * Given before the first attempt, and the same in every delivery. To tell messages apart, compare
 * all three parts: clones of a process share the first two.
 *
 * @param fingerprint a hash of the message's record. It is 0 for a record with no salt: a dead
 *     letter, or one that was stored before version 3 of the protocol
 */
public record MessageId(long producer, long counter, long fingerprint) {
  /** Of a record with no salt. */
  public MessageId(long producer, long counter) {
    this(producer, counter, 0);
  }

  /** The reverse of {@link #toString}. Throws {@link IllegalArgumentException} on anything else. */
  public static MessageId parse(String text) {
    if (!text.matches("[0-9a-f]{1,16}--?[0-9]{1,19}(-[0-9a-f]{1,16})?")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a message ID, such as 3f2a9c-17-b41e07");
    }
    int first = text.indexOf('-');
    int second = text.indexOf('-', first + 2);
    return new MessageId(
        Long.parseUnsignedLong(text.substring(0, first), 16),
        Long.parseLong(text.substring(first + 1, second < 0 ? text.length() : second)),
        second < 0 ? 0 : Long.parseUnsignedLong(text.substring(second + 1), 16));
  }

  @Override
  public String toString() {
    String text = Long.toHexString(producer) + "-" + counter;
    return fingerprint == 0 ? text : text + "-" + Long.toHexString(fingerprint);
  }
}
