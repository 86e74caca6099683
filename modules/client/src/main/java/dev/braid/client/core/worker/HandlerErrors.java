package dev.braid.client.core.worker;

import dev.braid.protocol.model.PoisonMessageException;
import java.util.Objects;

/** Reads what a handler threw. Its own methods are the application's code, and may fail too. */
final class HandlerErrors {
  /** A chain of causes may be a loop. */
  private static final int MAX_CAUSES = 32;

  private HandlerErrors() {}

  static String describe(Throwable error) {
    try {
      return Objects.requireNonNull(error.toString());
    } catch (Throwable broken) {
      return error.getClass().getName();
    }
  }

  static boolean blamesMessage(Throwable error) {
    try {
      Throwable cause = error;
      for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++) {
        if (cause instanceof PoisonMessageException) {
          return true;
        }
        cause = cause.getCause();
      }
      return false;
    } catch (Throwable broken) {
      return false;
    }
  }
}
