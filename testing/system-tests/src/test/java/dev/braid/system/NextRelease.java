package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Launch;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * Builds a later release from these sources. It has format 2, which adds a field to the commands
 * that commit a group's progress. Those go to peers and to disks all the time.
 */
final class NextRelease {
  private static final Path MODULES = Path.of("..", "..", "modules");

  private final Path directory;
  private final List<String> sources = new ArrayList<>();

  private NextRelease(Path directory) {
    this.directory = directory;
  }

  /** Returns its class path. */
  static String buildIn(Path directory) throws IOException {
    NextRelease next = new NextRelease(directory);
    next.patch(
        "protocol",
        "Limits",
        "PROTOCOL_VERSION = 1;",
        "PROTOCOL_VERSION = 2; public static volatile int clusterFormat;");
    next.patch(
        "broker",
        "cluster/ClusterMetadata",
        "public int format() {",
        "public int format() { Limits.clusterFormat = Math.max(Limits.clusterFormat, format);");
    next.patch(
        "broker",
        "lane/Command",
        "record Advance(long lane, int group, long grant, long offset) implements Command {}",
        """
        record Advance(long lane, int group, @dev.braid.protocol.codec.Since(2) String added,
            long grant, long offset) implements Command {
          public Advance(long lane, int group, long grant, long offset) {
            this(lane, group, dev.braid.protocol.Limits.clusterFormat >= 2 ? "added in format 2" : "",
                grant, offset);
          }
        }
        """);
    // These have the version compiled into them.
    next.patch("broker", "node/MetadataCache", "Limits.PROTOCOL_VERSION", "2");
    next.patch("broker", "node/Session", "Limits.PROTOCOL_VERSION", "2");
    return next.compile();
  }

  private void patch(String module, String type, String from, String to) throws IOException {
    Path file = MODULES.resolve("%s/src/main/java/dev/braid/%1$s/%s.java".formatted(module, type));
    String source = Files.readString(file);
    assertThat(source).as("%s", file).contains(from);
    sources.add(
        Files.writeString(directory.resolve(file.getFileName()), source.replace(from, to))
            .toString());
  }

  private String compile() {
    String current = Launch.DEFAULT.classpath();
    Path classes = directory.resolve("classes");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", current, "-d", classes.toString()));
    arguments.addAll(sources);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return classes + File.pathSeparator + current;
  }
}
