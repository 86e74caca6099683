package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Who may write to a topic at this site. The end of its name says which, so a client that asks for
 * the topic by its own name finds it only where it takes writes.
 */
public enum TopicRole {
  /** Producers may. */
  PRIMARY,
  /** Only its mirror may, and its groups are sent nothing. */
  STANDBY,
  /** Nobody may. */
  FENCED,
  /** Only its copiers may. Its name does not say so, but its {@link Partitioning} does. */
  @Since(Partitioning.FORMAT)
  PARTITIONED;

  /** The tag of a standby that has yet to be bound to its source. */
  public static final int UNBOUND = 0;

  private static final Pattern SUFFIXED = Pattern.compile("(.+)\\.(standby|fenced)-[0-9a-f]{8}");
  private static final int TAG_CHARS = 8;

  public static TopicRole of(String name) {
    int own = ownName(name).length();
    return own == name.length() ? PRIMARY : name.startsWith(".standby", own) ? STANDBY : FENCED;
  }

  /** Whether it is written by copiers, under watermarks. */
  public boolean takesCopies() {
    return this == STANDBY || this == PARTITIONED;
  }

  /** The name without its role. */
  public static String ownName(String name) {
    if (!name.startsWith("-", name.length() - TAG_CHARS - 1)) {
      return name;
    }
    Matcher matcher = SUFFIXED.matcher(name);
    return matcher.matches() ? matcher.group(1) : name;
  }

  /** Of a standby's or a fenced topic's name. */
  public static int tagOf(String name) {
    return HexFormat.fromHexDigits(name, name.length() - TAG_CHARS, name.length());
  }

  /** A topic's name in this role. The tag says which mirror gave it the role. */
  public String nameOf(String name, int tag) {
    return ownName(name)
        + switch (this) {
          case PRIMARY, PARTITIONED -> "";
          case STANDBY -> ".standby-" + HexFormat.of().toHexDigits(tag);
          case FENCED -> ".fenced-" + HexFormat.of().toHexDigits(tag);
        };
  }
}
