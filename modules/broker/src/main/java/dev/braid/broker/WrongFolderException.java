package dev.braid.broker;

/** The node was started on another's data. That is a mistake in its settings, and not a fault. */
public final class WrongFolderException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public WrongFolderException(int owner, int node) {
    super("the data folder belongs to node " + owner + ", not to node " + node);
  }
}
