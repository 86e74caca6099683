package dev.braid.server;

import dev.braid.protocol.Quantity;
import dev.braid.protocol.model.Unicode;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The settings that were given, as text, each with its source for the sake of error messages. */
final class GivenSettings {
  private static final String PREFIX = "BRAID_";

  /** The other commands read these, so an operator's shell may well have them. */
  private static final List<String> OF_OTHER_COMMANDS = List.of("BRAID_TOKEN", "BRAID_ARCHIVE");

  /** Kubernetes sets these for each Service whose name is, or begins with, "braid". */
  private static final Pattern OF_A_SERVICE =
      Pattern.compile(".*_(SERVICE_HOST|SERVICE_PORT(_.+)?|PORT(_\\d+_(TCP|UDP|SCTP).*)?)");

  /** A file of variables, as Docker reads it, passes these on as part of a value. */
  private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^\\h*[\"']|\\h#");

  private record Value(String text, String source) {}

  private final Map<String, Value> values = new HashMap<>();

  /** Flags win over the environment, which wins over the file. */
  GivenSettings(List<String> flags, Map<String, String> environment) {
    addFlags(flags);
    environment.forEach(
        (variable, text) -> {
          if (isMeantAsASetting(variable)) {
            addVariable(variable, text);
          }
        });
    get("config", Path::of).ifPresent(this::addFile);
  }

  private static boolean isMeantAsASetting(String variable) {
    return variable.startsWith(PREFIX)
        && !OF_OTHER_COMMANDS.contains(variable)
        && !OF_A_SERVICE.matcher(variable).matches();
  }

  <T> Optional<T> get(String name, Function<String, T> parse) {
    Value value = values.get(name);
    try {
      return Optional.ofNullable(value).map(Value::text).map(parse);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(value.source() + ": " + e.getMessage(), e);
    }
  }

  Optional<Integer> integer(String name, int least, int most) {
    return get(name, text -> (int) Quantity.parse(text, least, most));
  }

  /** A copy of the defaults, with each field that was given replaced. */
  <R extends Record> R fill(Class<R> type, R defaults) {
    RecordComponent[] fields = type.getRecordComponents();
    Class<?>[] types = Arrays.stream(fields).map(RecordComponent::getType).toArray(Class[]::new);
    Object[] arguments = Arrays.stream(fields).map(field -> valueFor(field, defaults)).toArray();
    try {
      return type.getDeclaredConstructor(types).newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(e.getCause().getMessage(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private Object valueFor(RecordComponent field, Record defaults) {
    Object fallback = Setting.valueOf(field, defaults);
    Function<String, Object> parse =
        switch (fallback) {
          case Boolean _ -> GivenSettings::truth;
          case Integer _ -> text -> (int) Quantity.parse(text, 1, Integer.MAX_VALUE);
          case Long _ -> text -> Quantity.parse(text, 1, Long.MAX_VALUE);
          default -> throw new IllegalStateException("no way to read " + field);
        };
    return get(Setting.nameOf(field), parse).orElse(fallback);
  }

  static boolean truth(String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException("'" + text + "' is neither true nor false");
    }
    return text.equals("true");
  }

  private void addFlags(List<String> flags) {
    for (Iterator<String> words = flags.iterator(); words.hasNext(); ) {
      String[] parts =
          words.next().replaceFirst("^--(insecure|unreplicated)$", "$0=true").split("=", 2);
      String flag = parts[0];
      String name = flag.startsWith("--") ? flag.substring(2) : "";
      requireKnown(name, flag);
      if (parts.length == 1 && !words.hasNext()) {
        throw new IllegalArgumentException(flag + " needs a value");
      } else if (values.containsKey(name)) {
        throw new IllegalArgumentException(flag + " is given twice");
      }
      add(name, parts.length == 2 ? parts[1] : words.next(), flag);
    }
  }

  private void addFile(Path file) {
    for (SettingsFile.Line line : SettingsFile.read(file)) {
      String source = "'%s' in %s, line %d".formatted(line.name(), file, line.number());
      if (line.name().equals("config")) {
        throw new IllegalArgumentException(source + ": a file cannot include another");
      }
      addLasting(line.name(), line.value(), source);
    }
  }

  private void addVariable(String variable, String text) {
    if (Unicode.hasLostBytes(text)) {
      throw new IllegalArgumentException(
          variable + " is not text in this locale; try LANG=C.UTF-8");
    }
    if (QUOTE_OR_COMMENT.matcher(text).find()) {
      throw new IllegalArgumentException(
          variable + " is <" + text + ">: remove its quotes or its comment");
    }
    String name = variable.substring(PREFIX.length()).replace('_', '-');
    addLasting(name.toLowerCase(Locale.ROOT), text, variable);
  }

  /** From a source that will still be there at the next start, perhaps on a wiped disk. */
  private void addLasting(String name, String text, String source) {
    requireKnown(name, source);
    if (name.equals("format")) {
      throw new IllegalArgumentException(
          source + ": format is for one start only, so it must be given as --format");
    }
    add(name, text, source);
  }

  private void add(String name, String text, String source) {
    if (text.isBlank()) {
      throw new IllegalArgumentException(source + " needs a value");
    }
    values.putIfAbsent(name, new Value(text.strip(), source));
  }

  private static void requireKnown(String name, String source) {
    if (Setting.ALL.stream().noneMatch(setting -> setting.name().equals(name))) {
      throw new IllegalArgumentException(source + " is not a setting; see 'braid server --help'");
    }
  }
}
