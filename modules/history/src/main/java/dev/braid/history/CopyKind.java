package dev.braid.history;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a group of copiers makes. Its name says which, and has that copy's ID. */
public enum CopyKind {
  ARCHIVE,
  MIRROR;

  /** Empty for any other group. */
  public static Optional<CopyKind> of(String group) {
    return Stream.of(values()).filter(it -> group.matches(it + "-[0-9a-f]{8}")).findAny();
  }

  public String groupOf(int id) {
    return this + "-" + HexFormat.of().toHexDigits(id);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
