package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.protocol.model.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The last release's Java client, Python client and copier, as processes, on a topic of their own.
 * Each client sends 0, 1, 2 and so on to its 20 sub-keys in turn, and prints the sub-key, value and
 * ID of all that its group is given.
 */
final class OldClients implements AutoCloseable {
  static final String TOPIC = "orders";

  private static final List<String> CLIENTS = List.of("java", "python");
  private static final int SUB_KEYS = 20;

  private final Path released;
  private final Path folder;
  private final Map<String, Process> processes = new TreeMap<>();

  OldClients(Path released, Path folder, TestCluster cluster) throws IOException {
    this.released = released;
    this.folder = folder;
    Path braid = released.resolve("braid");
    Path programs = Path.of("src", "test", "scripts").toAbsolutePath();
    String gateways =
        cluster.processes.addressesOf("grpc").stream()
            .map(Address::toString)
            .collect(Collectors.joining(","));
    start(
        "copier", braid, "archive", "run", TOPIC, "--archive=archive", "--seeds", cluster.seeds());
    start("java", braid, "java", programs.resolve("OldClients.java"), cluster.seeds(), TOPIC);
    start("python", "/usr/bin/python3", programs.resolve("old_clients.py"), gateways, TOPIC);
    awaitProgress();
  }

  private void start(String name, Object... command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .directory(folder.toFile())
            .redirectOutput(folder.resolve(name + ".out").toFile())
            .redirectError(folder.resolve(name + ".err").toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("PYTHONPATH", released.resolve("python").toString());
    processes.put(name, builder.start());
  }

  void awaitProgress() {
    for (String client : CLIENTS) {
      long before = lines(client).count();
      Wait.until(() -> assertThat(lines(client).count()).as(client).isGreaterThan(before + 100));
    }
  }

  /** Stops the sends, checks what each group was given, and returns each sub-key's values. */
  Map<String, List<String>> finish() throws IOException {
    Files.createFile(folder.resolve("stop"));
    Map<String, List<String>> sent = new TreeMap<>();
    for (String client : CLIENTS) {
      Wait.until(() -> assertThat(lines(client).filter(OldClients::isTotal)).as(client).hasSize(1));
      List<String> total = lines(client).filter(OldClients::isTotal).findAny().orElseThrow();
      System.out.printf(
          "old %s: %s writes; the longest waited %s ms%n", client, total.get(1), total.get(2));
      for (int i = 0; i < Integer.parseInt(total.get(1)); i++) {
        sent.computeIfAbsent(client + "-" + i % SUB_KEYS, _ -> new ArrayList<>()).add("" + i);
      }
    }
    for (String client : CLIENTS) {
      Wait.until(() -> assertThat(firstDeliveries(client)).as(client).isEqualTo(sent));
    }
    return sent;
  }

  /** Each sub-key's values, in the lines of {@code read --json}. */
  static Map<String, List<String>> valuesIn(List<JsonNode> lines) {
    return bySubKey(
        lines.stream().map(it -> List.of(it.get("sub_key").asText(), it.get("value").asText())));
  }

  /** A second copy would have another ID, and so is not left out. */
  private Map<String, List<String>> firstDeliveries(String client) {
    return bySubKey(lines(client).filter(it -> !isTotal(it)).distinct());
  }

  private static Map<String, List<String>> bySubKey(Stream<List<String>> lines) {
    return lines.collect(
        Collectors.groupingBy(
            List::getFirst, Collectors.mapping(it -> it.get(1), Collectors.toList())));
  }

  private static boolean isTotal(List<String> line) {
    return line.getFirst().equals("sent");
  }

  /** The words of its whole lines. None of the programs may have ended. */
  private Stream<List<String>> lines(String client) {
    processes.forEach(
        (name, process) -> {
          if (!process.isAlive()) {
            throw new IllegalStateException("the old " + name + " ended: " + read(name + ".err"));
          }
        });
    String text = read(client + ".out");
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(it -> List.of(it.split(" ")));
  }

  private String read(String file) {
    try {
      return Files.readString(folder.resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    processes.values().forEach(it -> it.destroyForcibly().onExit().join());
  }
}
