package dev.braid.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Which build this is. */
public final class Build {
  private Build() {}

  /** Its version and commit, such as "0.3.0 (94f65efa)". */
  public static String name() {
    try (InputStream file = Build.class.getResourceAsStream("build.txt")) {
      return new String(file.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
