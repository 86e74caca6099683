package dev.braid.protocol.codec;

/** Intact bytes that another release wrote. They must never be mistaken for damage and repaired. */
public final class UnknownFormatException extends MalformedException {
  private static final long serialVersionUID = 1;

  public UnknownFormatException(String what, int version) {
    super(what + " is in format " + version + ", which this release cannot read");
  }
}
