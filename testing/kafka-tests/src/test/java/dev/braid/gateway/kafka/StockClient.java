package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.api.Address;
import dev.braid.net.Tls;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka client. It uses TLS if the cluster does. */
interface StockClient extends AutoCloseable {
  /** The sub-key is "order". */
  void send(String key, String value) throws IOException;

  /** Fails unless everything was acknowledged. */
  void finish() throws Exception;

  @Override
  void close();

  /** With a token. */
  static Map<String, Object> javaSettings(KafkaCluster cluster, Address port) {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", port.toString()));
    if (cluster.processes.authority().isPresent()) {
      settings.put("security.protocol", "SASL_SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", cluster.authorityFile().toString());
      settings.put("sasl.mechanism", "PLAIN");
      settings.put("sasl.jaas.config", login(cluster.token(KafkaCluster.PRODUCER)));
    }
    return settings;
  }

  static String login(String token) {
    return "org.apache.kafka.common.security.plain.PlainLoginModule required"
        + " username=\"any\" password=\"%s\";".formatted(token);
  }

  static KafkaProducer<String, String> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  static StockClient java(Map<String, Object> settings, String topic) {
    KafkaProducer<String, String> producer = producer(settings);
    List<Future<?>> sends = new ArrayList<>();
    return new StockClient() {
      @Override
      public void send(String key, String value) {
        ProducerRecord<String, String> record = new ProducerRecord<>(topic, key, value);
        record.headers().add(Messages.SUB_KEY_HEADER, "order".getBytes(UTF_8));
        sends.add(producer.send(record));
      }

      @Override
      public void finish() throws Exception {
        for (Future<?> send : sends) {
          send.get(KafkaCluster.LIMIT.toSeconds(), TimeUnit.SECONDS);
        }
      }

      @Override
      public void close() {
        producer.close(Duration.ZERO);
      }
    };
  }

  /** With a certificate. */
  static Program kcat(KafkaCluster cluster, Address port, String... arguments) throws IOException {
    assumeTrue(Program.isInstalled("kcat"), "needs kcat");
    List<String> command = new ArrayList<>(List.of("kcat", "-b", port.toString()));
    if (cluster.processes.authority().isPresent()) {
      Path credentials = cluster.authority().client(KafkaCluster.CERTIFIED_PRODUCER);
      command.add("-Xsecurity.protocol=SSL");
      command.add("-Xssl.ca.location=" + cluster.authorityFile());
      command.add("-Xssl.certificate.location=" + credentials.resolve(Tls.CERTIFICATE));
      command.add("-Xssl.key.location=" + credentials.resolve(Tls.KEY));
    }
    command.addAll(List.of(arguments));
    return new Program(cluster, command);
  }

  static Program kcatProducer(KafkaCluster cluster, Address port, String topic, String... more)
      throws IOException {
    Stream<String> usual = Stream.of("-P", "-E", "-t", topic, "-K:", "-Hbraid-sub-key=order");
    return kcat(cluster, port, Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
  }

  /** With a token, and gzip, which is its only codec. */
  static Program kafkajs(KafkaCluster cluster, Address port, String topic) throws IOException {
    assumeTrue(
        Program.isInstalled("node") && Files.exists(Path.of("kafkajs", "node_modules")),
        "needs Node.js, and 'npm ci' in testing/kafka-tests/kafkajs");
    List<String> command =
        new ArrayList<>(List.of("node", "kafkajs/produce.js", port.toString(), topic));
    if (cluster.processes.authority().isPresent()) {
      command.add(cluster.authorityFile().toString());
      command.add(cluster.token(KafkaCluster.PRODUCER));
    }
    return new Program(cluster, command);
  }

  /** Runs what {@code kafka-producer-perf-test.sh} runs. Its values count from 0, with no keys. */
  static Program perfTest(
      KafkaCluster cluster, Map<String, Object> settings, String topic, int records, int perSecond)
      throws IOException {
    Path file = Files.createTempFile(cluster.folder, "perf", ".properties");
    Files.write(file, settings.entrySet().stream().map(Object::toString).toList());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of("org.apache.kafka.tools.ProducerPerformance", "--payload-monotonic"));
    command.addAll(List.of("--topic", topic, "--command-config", file.toString()));
    command.addAll(List.of("--num-records", "" + records, "--throughput", "" + perSecond));
    return new Program(cluster, command);
  }

  /** A client that reads lines of KEY:VALUE. */
  final class Program implements StockClient {
    private final Process process;
    private final Writer input;
    private final Path output;

    Program(KafkaCluster cluster, List<String> command) throws IOException {
      output = Files.createTempFile(cluster.folder, "client", ".log");
      process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      input = process.outputWriter();
    }

    static boolean isInstalled(String program) {
      return Stream.of(System.getenv("PATH").split(":", -1))
          .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }

    @Override
    public void send(String key, String value) throws IOException {
      input.write(key + ":" + value + "\n");
      input.flush();
    }

    @Override
    public void finish() throws Exception {
      String printed = awaitOutput();
      assertThat(process.exitValue()).as(printed).isZero();
      assertThat(printed).doesNotContain("Delivery failed");
    }

    String awaitOutput() throws IOException, InterruptedException {
      input.close();
      boolean ended = process.waitFor(KafkaCluster.LIMIT);
      assertThat(ended).as("still running: %s", Files.readString(output)).isTrue();
      return Files.readString(output);
    }

    @Override
    public void close() {
      process.destroyForcibly();
    }
  }
}
