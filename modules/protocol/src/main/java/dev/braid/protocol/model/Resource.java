package dev.braid.protocol.model;

import java.util.Locale;

/** What a principal's quota can limit. */
public enum Resource {
  /** Topics that the principal created, in the cluster. */
  TOPICS,
  /** The open and sealed lanes of its topics, in the cluster. */
  LANES,
  /** Groups that the principal created, in the cluster. */
  GROUPS,
  /** For each of its groups, the starting lanes of that group's topic, in the cluster. */
  CURSORS,
  /** Lanes a second that its commands create, seal, delete or give a new cursor, on each node. */
  CHANGE_RATE,
  /** Connections to each node. */
  CONNECTIONS,
  /** Bytes a second of records, at each node that leads their lanes. */
  PRODUCE_RATE,
  /** Bytes a second of pages, from each node. */
  CONSUME_RATE,
  /** Bytes that its topics store in each log. */
  STORED_BYTES,
  /**
   * Bytes of each node's memory budget. This quota is reported like the others, but cannot be set.
   */
  MEMORY_BYTES;

  public static final long UNLIMITED = Long.MAX_VALUE;

  /** The resource's name in the access rules. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
