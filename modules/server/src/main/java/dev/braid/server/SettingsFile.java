package dev.braid.server;

import dev.braid.net.TextFile;
import java.io.File;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of {@code name = value} lines, with comments and quotes. A line that could mean two things
 * is refused. See journal/command-line-defaults.md.
 */
final class SettingsFile {
  record Line(int number, String name, String value) {}

  private static final Pattern BLANK_OR_COMMENT = Pattern.compile("(?s)\\h*(?:[#!;].*)?");
  private static final Pattern ASSIGNMENT = Pattern.compile("(?s)\\h*([\\w.-]+)\\h*[=:]\\h*(.*)");
  private static final Pattern QUOTED = Pattern.compile("(?s)(\"[^\"]*\"|'[^']*')\\h*(?:#.*)?");
  private static final Pattern AFTER_A_BARE_VALUE = Pattern.compile("(?s)(?:^|\\h+)(?:#.*)?\\z");

  /** Other formats' comments, escapes and quotes. An apostrophe inside a word is none of them. */
  private static final Pattern AMBIGUOUS =
      Pattern.compile("[#;\\\\\"`\\p{Pi}\\p{Pf}]|\\B'|'\\B|(?<=\\h)(?://|/\\*|--|!)|\\$\\{");

  private static final Pattern UNREADABLE = Pattern.compile("[\\p{C}\\x{FFFD}&&[^\\t]]");

  /** Any text is a valid name, so a remark after one would pass unseen, and misplace replicas. */
  private static final Set<String> NAMES = Set.of("zone", "machine");

  private SettingsFile() {}

  /** Throws {@link IllegalArgumentException}, naming the line that is at fault. */
  static Collection<Line> read(Path file) {
    Map<String, Line> settings = new LinkedHashMap<>();
    List<String> lines = TextFile.read(file).lines().toList();
    for (int number = 1; number <= lines.size(); number++) {
      String text = lines.get(number - 1);
      try {
        if (!BLANK_OR_COMMENT.matcher(text).matches()) {
          Line line = parse(number, text);
          settings.merge(line.name, line, SettingsFile::refuseRepeat);
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(file + ", line " + number + ": " + e.getMessage(), e);
      }
    }
    return settings.values();
  }

  private static Line refuseRepeat(Line first, Line second) {
    throw new IllegalArgumentException(
        "'" + second.name + "' is set already, on line " + first.number);
  }

  private static Line parse(int number, String text) {
    Matcher assignment = ASSIGNMENT.matcher(text);
    if (!assignment.matches()) {
      throw new IllegalArgumentException("it is neither 'name = value' nor a comment after #");
    }
    String name = assignment.group(1);
    String written = assignment.group(2).strip();
    Matcher quoted = QUOTED.matcher(written);
    String value = quoted.matches() ? written.substring(1, quoted.end(1) - 1) : bare(name, written);
    if (UNREADABLE.matcher(value).find()) {
      throw new IllegalArgumentException("the value is not UTF-8, or has an invisible character");
    } else if (name.equals("data") && !value.equals(written) && new File(written).isDirectory()) {
      // The node would start on an empty folder, beside the one that holds its messages.
      throw new IllegalArgumentException(
          "there is a folder named <%s>, quotes and comment included; move it to <%s>"
              .formatted(written, value));
    }
    return new Line(number, name, value);
  }

  private static String bare(String name, String written) {
    String value = AFTER_A_BARE_VALUE.matcher(written).replaceFirst("");
    Matcher mark = AMBIGUOUS.matcher(value);
    if (mark.find()) {
      throw ambiguous(mark.group(), value);
    } else if (NAMES.contains(name) && !value.matches("\\H*")) {
      throw ambiguous("space", value);
    }
    return value;
  }

  private static IllegalArgumentException ambiguous(String mark, String value) {
    return new IllegalArgumentException(
        ("the %s in <%s> is ambiguous; put the whole value in one pair of straight quotes, or"
                + " begin a comment with a space and #")
            .formatted(mark, value));
  }
}
