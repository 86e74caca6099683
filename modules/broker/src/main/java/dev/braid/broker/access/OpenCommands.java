package dev.braid.broker.access;

import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Operation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The commands that one leader has begun. If it is deposed, the next may commit them without
 * knowing who asked, so this one logs that.
 */
public final class OpenCommands {
  /** A command whose lane or slice has gone may never end. */
  private static final int MOST = 1_024;

  private final SequencedMap<Object, String> lines = new LinkedHashMap<>();

  /** Returns what must be run once the command's outcome is known. */
  public Runnable begin(String principal, Connection from, Operation operation) {
    if (lines.size() == MOST) {
      AuditLog.write(lines.pollFirstEntry().getValue());
    }
    Object key = new Object();
    lines.put(key, AuditLog.lineOf(principal, from, "may have done", operation));
    return () -> lines.remove(key);
  }

  public void onDeposed() {
    lines.values().forEach(AuditLog::write);
    lines.clear();
  }
}
