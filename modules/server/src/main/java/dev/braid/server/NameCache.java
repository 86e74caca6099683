package dev.braid.server;

import java.security.Security;

/** The JVM's memory of host names. By default it hides a node's move for 30 s. */
public final class NameCache {
  private NameCache() {}

  /** For Braid's own programs, before their first lookup. An application's JVM is not ours. */
  public static void shorten() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }
}
