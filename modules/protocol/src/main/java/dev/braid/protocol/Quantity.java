package dev.braid.protocol;

import java.math.BigInteger;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Whole numbers as people write them: 80_000, or 64MiB. */
public final class Quantity {
  private static final List<String> UNITS = List.of("", "KiB", "MiB", "GiB", "TiB");
  private static final Pattern FORM = Pattern.compile("(-?\\d[\\d_]*) ?([KMGT]iB|)");

  private Quantity() {}

  public static long parse(String text, long least, long most) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a number such as 500 or 64MiB");
    }
    BigInteger value =
        new BigInteger(parts.group(1).replace("_", ""))
            .shiftLeft(10 * UNITS.indexOf(parts.group(2)));
    if (value.compareTo(BigInteger.valueOf(least)) < 0) {
      throw new IllegalArgumentException(text + " is less than " + least);
    } else if (value.compareTo(BigInteger.valueOf(most)) > 0) {
      throw new IllegalArgumentException(text + " is more than " + most);
    }
    return value.longValueExact();
  }
}
