package dev.braid.bench.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The flags of a JVM that a run starts. */
public final class JvmFlags {
  private JvmFlags() {}

  /** Those in a text, and then those in a variable, for profilers and trials. More may be added. */
  public static List<String> of(String text, String variable) {
    return Stream.concat(text.lines(), Stream.ofNullable(System.getenv(variable)))
        .map(String::strip)
        .filter(line -> line.startsWith("-"))
        .flatMap(line -> Stream.of(line.split(" +")))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
