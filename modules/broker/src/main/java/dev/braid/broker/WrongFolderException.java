package dev.braid.broker;

/**
 * The node was started on data that is not its own in this cluster. That is an operator's mistake,
 * and not a fault.
 */
public final class WrongFolderException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public WrongFolderException(String message) {
    super(message);
  }
}
