package dev.braid.protocol.codec;

import static dev.braid.protocol.Invariant.check;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The one number that versions all that is stored or sent. Every small file, checkpoint, entry and
 * frame says which format it is in, and is read in that format. See docs/formats.md.
 */
public final class Format {
  /** That of c79de7e and 5e4459dc, and of all that has no {@link Since}. */
  public static final int OLDEST = 2;

  /** The first from which upgrades roll. No earlier one is written or sent. */
  public static final int FIRST_ROLLING = 4;

  /** The newest that this release has. It is used once the {@link ClusterFormat} has reached it. */
  public static final int CURRENT = 6;

  /** A hello names a format by its version of the protocol: format 4 is version 6. */
  public static final int VERSION_OFFSET = 2;

  private static final Map<Class<?>, Object> ABSENT =
      Map.ofEntries(
          Map.entry(int.class, 0),
          Map.entry(long.class, 0L),
          Map.entry(boolean.class, false),
          Map.entry(double.class, 0.0),
          Map.entry(String.class, ""),
          Map.entry(byte[].class, new byte[0]),
          Map.entry(List.class, List.of()),
          Map.entry(Optional.class, Optional.empty()));

  private Format() {}

  public static boolean isKnown(int format) {
    return format >= OLDEST && format <= CURRENT;
  }

  /** The format that added it. */
  static int of(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    if (since == null) {
      return OLDEST;
    }
    check(isKnown(since.value()), element + " is marked with a format that this release has");
    return since.value();
  }

  /** What a component reads as in a format that lacks it. */
  static Object absent(RecordComponent component) {
    Class<?> type = component.getType();
    Object value = type.isEnum() ? type.getEnumConstants()[0] : ABSENT.get(type);
    if (value == null) {
      throw new IllegalArgumentException(component + " has no empty value: make it an Optional");
    }
    return value;
  }
}
