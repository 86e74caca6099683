package dev.braid.cli.command;

import dev.braid.bridge.Bridge;
import dev.braid.bridge.KafkaSettings;
import dev.braid.client.Braid;
import dev.braid.protocol.model.Partitioner;
import dev.braid.view.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bridge",
    description = {
      "Copies a topic into Kafka, until it is stopped. Run two or more, on different machines.",
      "Each sub-key's first copies are in order. After a failure some messages are copied again,"
          + " with the same header braid-id."
    })
final class BridgeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TOPIC")
  String topic;

  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Any of Kafka's brokers.")
  String servers;

  @Option(
      names = "--to",
      paramLabel = "TOPIC",
      description = "Kafka's topic, which must exist. Default: the same name")
  String to;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A Kafka producer's properties, as for TLS, SASL or compression.")
  Path config;

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "Where the first bridge to that topic starts: "
              + GroupCommand.STARTS
              + " Default: beginning")
  String from = "beginning";

  @Option(
      names = "--by",
      paramLabel = "sub-key|key",
      converter = PartitionsCommand.By.class,
      description = PartitionsCommand.BY + " Default: sub-key")
  Partitioner by = Partitioner.SUB_KEY;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.getProperties().putIfAbsent("braid.log.org.apache.kafka", "warn");
    var options =
        new Bridge.Options(
            topic,
            Units.parseStart(from),
            KafkaSettings.of(servers, Optional.ofNullable(config)),
            Objects.requireNonNullElse(to, topic),
            by,
            cluster.timeout());
    try (StopSignal signal = new StopSignal();
        Braid braid = cluster.connect();
        Bridge bridge = Bridge.start(braid, options)) {
      bridge.worker().ready().join();
      cluster.done(
          "Copying %s to %s of Kafka's %s, as group %s."
              .formatted(
                  topic,
                  Units.count(bridge.partitions(), "partition"),
                  options.kafkaTopic(),
                  bridge.group()));
      CompletableFuture.anyOf(signal.received(), bridge.stopped()).join();
    }
    return 0;
  }
}
