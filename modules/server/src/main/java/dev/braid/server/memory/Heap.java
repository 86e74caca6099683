package dev.braid.server.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Touches the memory that the JVM has committed, off the loop, once the node has work. Otherwise a
 * sale would touch it first inside the collector's pauses, at up to 7 ms a huge page. The JVM's own
 * flag for this would make every idle node large, and slow to start.
 */
public final class Heap {
  private static final long HUGE_PAGE = 2 << 20;

  /** A writable mapping that is advised to use huge pages: the heap, or the collector's tables. */
  private static final Pattern MAPPING =
      Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p .*\\n(?:[A-Z].*\\n)*?VmFlags:.* hg");

  private Heap() {}

  public static void touchInBackground() {
    Thread.ofPlatform().name("braid-touch").daemon().start(Heap::touch);
  }

  private static void touch() {
    try {
      Matcher mapping = MAPPING.matcher(Files.readString(Path.of("/proc/self/smaps")));
      while (mapping.find()) {
        long end = Long.parseUnsignedLong(mapping.group(2), 16);
        for (long at = Long.parseUnsignedLong(mapping.group(1), 16); at < end; at += HUGE_PAGE) {
          Kernel.populate(at, Math.min(HUGE_PAGE, end - at));
        }
      }
    } catch (IOException notLinux) {
      // Then it is touched when it is needed.
    }
  }
}
