package dev.braid.server.local;

import dev.braid.server.Server;
import dev.braid.server.ServerMain;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final Pattern UNLESS = Pattern.compile("(?m)^# unless: (.+)");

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

  /** A command, up to its first flag. */
  List<String> java() {
    List<String> command = new ArrayList<>();
    if (detached && Files.isExecutable(SETSID)) {
      command.add(SETSID.toString()); // So that closing the terminal does not stop the node.
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    return command;
  }

  List<String> command(int node) {
    List<String> command = java();
    List<String> own = jvmFlags.apply(node);
    command.addAll(standardJvmFlags(String.join(" ", own)));
    command.addAll(own);
    command.add(mainClass);
    return command;
  }

  /** The process takes none of this one's {@code BRAID_} variables. */
  Process start(List<String> command, Path log) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("BRAID_") || name.equals("LC_ALL"));
    environment.put("LC_MESSAGES", "C");
    environment.put("CLASSPATH", classpath);
    return builder.start();
  }

  /** Those that {@code braid server} uses, and those for nodes that share a machine. */
  public static List<String> standardJvmFlags() {
    return standardJvmFlags("");
  }

  private static List<String> standardJvmFlags(String overrides) {
    List<String> flags = new ArrayList<>(flagsIn("node.options", overrides));
    if (System.getProperty("os.name").equals("Linux")) {
      flags.addAll(flagsIn("node-linux.options", overrides));
    }
    flags.addAll(flagsIn("node-local.options", overrides));
    return flags;
  }

  private static List<String> flagsIn(String name, String overrides) {
    try (InputStream file = Server.class.getResourceAsStream(name)) {
      return Arrays.stream(new String(file.readAllBytes(), StandardCharsets.UTF_8).split("\n\n"))
          .filter(paragraph -> !isOverridden(paragraph, overrides))
          .flatMap(String::lines)
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isOverridden(String paragraph, String overrides) {
    Matcher unless = UNLESS.matcher(paragraph);
    return unless.find() && Pattern.compile(unless.group(1)).matcher(overrides).find();
  }
}
