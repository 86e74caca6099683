package dev.braid.protocol.model;

/** How a worker's recent calls have ended. */
public enum HandlerHealth {
  /** It has had too few calls lately to tell. */
  UNKNOWN,
  SUCCEEDING,
  /** It throws on every new message, so the worker or its database is at fault. */
  FAILING
}
