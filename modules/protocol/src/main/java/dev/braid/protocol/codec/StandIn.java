package dev.braid.protocol.codec;

/**
 * A new member of a union, or an enum with new constants, that a reply can hold. A client of an
 * earlier release is sent its stand-in. See docs/formats.md.
 */
public interface StandIn<T> {
  /** A member or constant of an earlier format, on which such a client acts rightly. */
  T standIn();
}
