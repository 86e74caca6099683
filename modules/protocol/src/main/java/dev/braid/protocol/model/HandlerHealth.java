package dev.braid.protocol.model;

/** The outcome of a worker's recent handler calls. */
public enum HandlerHealth {
  /** There have been too few recent calls to tell. */
  UNKNOWN,
  SUCCEEDING,
  /** The handler throws on every new message, so the worker or its database is at fault. */
  FAILING
}
