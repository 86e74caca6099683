package dev.braid.broker.controller;

/** A node's metadata cannot be merged into the controller's. */
final class ConflictException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean forGood;

  ConflictException(String why) {
    this(why, true);
  }

  /** It is not {@code forGood} if an operator can end it. */
  ConflictException(String why, boolean forGood) {
    super(why);
    this.forGood = forGood;
  }

  boolean isForGood() {
    return forGood;
  }
}
