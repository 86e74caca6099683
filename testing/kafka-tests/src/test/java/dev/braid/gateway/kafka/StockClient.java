package dev.braid.gateway.kafka;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One version of a real Kafka client.
 *
 * @param path its jar, its Python, or kcat itself
 */
record StockClient(Kind kind, String path) {
  enum Kind {
    JAVA,
    PYTHON,
    KCAT
  }

  static final String CLASS_PATH = System.getProperty("java.class.path");
  static final String JVM = Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private static final List<String> SMALL_JVM =
      List.of(
          JVM,
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          "-Xmx128m",
          "--enable-native-access=ALL-UNNAMED",
          "-Dbraid.log=warn");
  static final StockClient JAVA = new StockClient(Kind.JAVA, "");
  static final StockClient PYTHON = new StockClient(Kind.PYTHON, "/usr/bin/python3");
  static final StockClient KCAT = new StockClient(Kind.KCAT, "kcat");

  /** Settings are given by Java's names. These are librdkafka's, where they differ. */
  private static final Map<String, String> LIBRDKAFKA_NAMES =
      Map.of(
          "request.timeout.ms", "socket.timeout.ms",
          "metadata.max.age.ms", "topic.metadata.refresh.interval.ms",
          "max.request.size", "message.max.bytes");

  /**
   * Those that {@code braid.kafka.clients} lists as KIND:PATH, or else those that are installed.
   */
  static List<StockClient> chosen() {
    String given = System.getProperty("braid.kafka.clients");
    return given == null
        ? Stream.of(JAVA, PYTHON, KCAT).filter(StockClient::isInstalled).toList()
        : Stream.of(given.split(",", -1))
            .map(it -> new StockClient(Kind.valueOf(it.split(":", 2)[0]), it.split(":", 2)[1]))
            .toList();
  }

  private boolean isInstalled() {
    return switch (kind) {
      case JAVA -> true;
      case PYTHON -> Program.succeeds(path, "-c", "import confluent_kafka");
      case KCAT -> Program.succeeds(path, "-V");
    };
  }

  /** The command that runs a class or a source file, with the tests' libraries. */
  static List<String> java(String... arguments) {
    return Stream.of(SMALL_JVM, List.of("-cp", CLASS_PATH), List.of(arguments))
        .flatMap(List::stream)
        .toList();
  }

  void assumeInstalled() {
    assumeTrue(isInstalled(), "needs the packages kcat and python3-confluent-kafka");
  }

  /** Every record's sub-key is "order". */
  Program start(KafkaCluster cluster, String topic, Map<String, ?> settings) throws IOException {
    assumeInstalled();
    List<String> command = new ArrayList<>();
    switch (kind) {
      case JAVA -> {
        command.addAll(SMALL_JVM);
        command.addAll(List.of("-cp", path + File.pathSeparator + CLASS_PATH));
        command.addAll(List.of(JavaProducer.class.getName(), topic));
      }
      case PYTHON -> command.addAll(List.of(path, "produce.py", topic));
      case KCAT ->
          command.addAll(List.of(path, "-P", "-E", "-t", topic, "-K:", "-Hbraid-sub-key=order"));
    }
    settings.forEach(
        (name, value) -> {
          String own = kind == Kind.JAVA ? name : LIBRDKAFKA_NAMES.getOrDefault(name, name);
          command.add((kind == Kind.KCAT ? "-X" : "") + own + "=" + value);
        });
    return new Program(cluster, command);
  }
}
