package dev.braid.view;

import dev.braid.protocol.model.GroupSettings;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times, sizes and counts as people read and write them. */
public final class Units {
  private static final List<String> TIMES = List.of("d", "h", "m", "s", "ms");
  private static final List<Long> MILLIS = List.of(86_400_000L, 3_600_000L, 60_000L, 1_000L, 1L);
  private static final List<String> SIZES = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");
  private static final Pattern DURATION = Pattern.compile("(\\d{1,5})(d|h|m|s|ms)");

  private Units() {}

  public static Duration parseDuration(String text) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a time such as 500ms, 30s or 7d");
    }
    long unit = MILLIS.get(TIMES.indexOf(parts.group(2)));
    return Duration.ofMillis(Long.parseLong(parts.group(1)) * unit);
  }

  /** Where a group starts, as {@link GroupSettings} has it. */
  public static GroupSettings parseStart(String text) {
    if (text.equals("beginning") || text.equals("end")) {
      return new GroupSettings(
          text.equals("end") ? GroupSettings.END : GroupSettings.BEGINNING, true);
    }
    try {
      if (DURATION.matcher(text).matches()) {
        return GroupSettings.DEFAULT.withAge(parseDuration(text));
      }
      long millis = OffsetDateTime.parse(text).toInstant().toEpochMilli();
      return new GroupSettings(Math.max(GroupSettings.BEGINNING, millis), true);
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'" + text + "' is not beginning, end, a time with its zone, or an age such as 15m", e);
    }
  }

  /** The same words as a time of day. The end is {@link Long#MAX_VALUE}. */
  public static long parseTime(String text, long nowMillis) {
    GroupSettings start = parseStart(text);
    if (start.ageMillis() > 0) {
      return Math.max(0, nowMillis - start.ageMillis());
    }
    return start.startMillis() == GroupSettings.END ? Long.MAX_VALUE : start.startMillis();
  }

  /** A time with its zone, or how long from now. */
  public static Instant parseUntil(String text, Instant now) {
    try {
      return DURATION.matcher(text).matches()
          ? now.plus(parseDuration(text))
          : Instant.ofEpochMilli(OffsetDateTime.parse(text).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a time with its zone, such as 2027-11-26T20:00+01:00, or a span such as"
              + " 3h",
          e);
    }
  }

  public static String start(long millis) {
    if (millis == GroupSettings.BEGINNING || millis == GroupSettings.END) {
      return millis == GroupSettings.END ? "the end" : "the beginning";
    }
    return Instant.ofEpochMilli(millis).toString();
  }

  public static String count(long number, String noun) {
    return number(number) + " " + noun + (number == 1 ? "" : "s");
  }

  static String number(Number number) {
    return number == null ? null : String.format(Locale.ROOT, "%,.0f", number.doubleValue());
  }

  static String seconds(double seconds) {
    return String.format(Locale.ROOT, "%,.1f s", seconds);
  }

  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  static String percent(double share) {
    return Math.round(100 * share) + "%";
  }

  public static String duration(long millis) {
    int unit = 0;
    while (millis % MILLIS.get(unit) != 0) {
      unit++;
    }
    return millis / MILLIS.get(unit) + TIMES.get(unit);
  }

  static String bytes(Number bytes) {
    if (bytes == null) {
      return null;
    }
    double size = bytes.doubleValue();
    int unit = 0;
    for (; size >= 1024; size /= 1024) {
      unit++;
    }
    return String.format(Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", size, SIZES.get(unit));
  }
}
