package dev.braid.broker.access;

import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The commands that one leader has begun. If it is deposed, the next may commit them without
 * knowing who asked, so this one logs that.
 */
public final class OpenCommands {
  /** A command whose lane or slice has gone may never end. */
  private static final int MOST = 1_024;

  private final SequencedMap<Object, String> lines = new LinkedHashMap<>();

  /** What is logged of a command whose outcome never becomes known. */
  public static String lineOf(String principal, Connection from, Operation operation) {
    return AuditLog.lineOf(principal, from, "may have done", operation);
  }

  /** Returns what must be given the outcome of the command with that line. */
  public Consumer<Result> begin(String line) {
    if (lines.size() == MOST) {
      AuditLog.write(lines.pollFirstEntry().getValue());
    }
    Object key = new Object();
    lines.put(key, line);
    return _ -> lines.remove(key);
  }

  public void onDeposed() {
    lines.values().forEach(AuditLog::write);
    lines.clear();
  }
}
