package dev.braid.archive.restore;

import java.util.List;
import java.util.function.ToIntFunction;

/** Divides what is to be written among calls, since a request has a limit. */
public final class Calls {
  /** It leaves room for what surrounds each record. */
  private static final int BYTES = 512 << 10;

  private Calls() {}

  /** As many of the first as fit in one call, and at least one if there are any. */
  public static <T> List<T> fitting(List<T> all, ToIntFunction<T> bytesOf, int most) {
    int count = 0;
    for (int bytes = 0; count < Math.min(all.size(), most); count++) {
      bytes += bytesOf.applyAsInt(all.get(count));
      if (bytes > BYTES && count > 0) {
        break;
      }
    }
    return all.subList(0, count);
  }
}
