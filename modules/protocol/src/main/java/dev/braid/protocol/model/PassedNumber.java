package dev.braid.protocol.model;

/**
 * A named producer has stored a record with this number, and so all its lower ones in this range.
 *
 * @param digest that record's: see {@link Records#digest}; or 0, if it is not known
 */
public record PassedNumber(long producer, Range range, long number, int digest) {
  public static PassedNumber of(byte[] record, Range range) {
    return new PassedNumber(
        Records.producer(record, 0),
        range,
        Records.counter(record, 0, record.length),
        Records.digest(0, record, 0, record.length));
  }
}
