package dev.braid.server.local;

import dev.braid.server.Server;
import dev.braid.server.ServerMain;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * How the nodes of a local cluster are started.
 *
 * @param mainClass must pass its arguments to {@link ServerMain#run}
 * @param jvmFlags for each node's ID, flags to add after the standard ones
 * @param settings added to each new node's file
 * @param firstPort where the search for free ports begins, or 0 for any that {@link Ports} reserves
 * @param detached whether the nodes outlive this process
 */
public record Launch(
    String mainClass,
    String classpath,
    IntFunction<List<String>> jvmFlags,
    Map<String, String> settings,
    int firstPort,
    boolean detached) {

  /** The plain node, on this process's class path. */
  public static final Launch DEFAULT =
      new Launch(
          ServerMain.class.getName(),
          System.getProperty("java.class.path"),
          _ -> List.of(),
          Map.of(),
          0,
          false);

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  public Launch withJvmFlags(IntFunction<List<String>> jvmFlags) {
    return new Launch(mainClass, classpath, jvmFlags, settings, firstPort, detached);
  }

  public Launch withSettings(Map<String, String> settings) {
    return new Launch(mainClass, classpath, jvmFlags, settings, firstPort, detached);
  }

  public Launch withFirstPort(int firstPort) {
    return new Launch(mainClass, classpath, jvmFlags, settings, firstPort, detached);
  }

  public Launch withDetached(boolean detached) {
    return new Launch(mainClass, classpath, jvmFlags, settings, firstPort, detached);
  }

  List<String> command(int node) {
    List<String> command = new ArrayList<>();
    if (detached && Files.isExecutable(SETSID)) {
      command.add(SETSID.toString()); // So that closing the terminal does not stop the node.
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(standardJvmFlags());
    command.addAll(jvmFlags.apply(node));
    command.add(mainClass);
    return command;
  }

  /** Those in {@code node.options}, which {@code braid server} uses too. */
  public static List<String> standardJvmFlags() {
    try (InputStream file = Server.class.getResourceAsStream("node.options")) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
