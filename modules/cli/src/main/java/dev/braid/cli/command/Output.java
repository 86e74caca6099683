package dev.braid.cli.command;

import java.util.Map;
import picocli.CommandLine.Option;

/** Every command answers either people or programs. */
class Output {
  @Option(names = "--json", description = "Uses JSON, one value a line.")
  boolean json;

  void print(Object value, String text) {
    System.out.println(json ? Json.line(value) : text.stripTrailing());
  }

  void done(String what) {
    print(Map.of("done", what), what);
  }
}
