package dev.braid.archive.store;

/** A store did not do what it was asked, or may not have. It may later. */
public final class StoreException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public StoreException(String message, Throwable cause) {
    super(message, cause);
  }
}
