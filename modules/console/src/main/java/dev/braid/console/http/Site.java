package dev.braid.console.http;

/** What a {@link WebServer} serves. */
public interface Site {
  /** Whether the caller has shown a right to be here. It must not wait. */
  boolean welcomes(Request request);

  /** Called on one of a few threads that do nothing else, so it may wait briefly. */
  Response answer(Request request);
}
