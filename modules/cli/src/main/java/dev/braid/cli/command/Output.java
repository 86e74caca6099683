package dev.braid.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import picocli.CommandLine.Option;

/** Every command answers either people or programs. */
class Output {
  @Option(names = "--json", description = "Uses JSON, one value a line.")
  boolean json;

  void print(Object value, String text) {
    if (json) {
      System.out.writeBytes((Json.line(value) + "\n").getBytes(UTF_8)); // Whatever the locale is.
    } else {
      System.out.println(text.stripTrailing());
    }
  }

  void warn(String what) {
    System.err.println(json ? Json.line(Map.of("warning", what)) : "braid: " + what);
  }

  /** On standard error, for a command whose output is messages. */
  void note(Object value, String text) {
    System.err.println(json ? Json.line(value) : text);
  }

  void done(String what) {
    print(Map.of("done", what), what);
  }
}
