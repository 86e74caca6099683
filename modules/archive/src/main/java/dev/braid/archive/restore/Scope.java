package dev.braid.archive.restore;

/** Which messages a restore brings back. Each includes those above it. */
public enum Scope {
  /** Those that some group had yet to handle. */
  UNHANDLED,
  /** Those that the cluster still had. */
  RETAINED,
  /** Those that the archive has. */
  ALL
}
