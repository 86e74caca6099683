package dev.braid.console.http;

/** What a {@link WebServer} serves. */
public interface Site {
  /** Whether the caller has shown a right to be here. It must not wait. */
  boolean welcomes(Request request);

  /** Called on a thread of the request's own, so it may wait. */
  Response answer(Request request);
}
