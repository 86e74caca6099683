package dev.braid.cli.command;

import dev.braid.archive.mirror.Partitions;
import dev.braid.client.Braid;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCopier;
import dev.braid.view.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "partitions", description = "Keeps a copy of a topic in fixed partitions.")
final class PartitionsCommand {
  static final String BY =
      "sub-key spreads a hot key over every partition. key keeps each key in one, for readers that"
          + " keep state for each.";

  static final class By implements ITypeConverter<Partitioner> {
    @Override
    public Partitioner convert(String text) {
      return switch (text) {
        case "sub-key" -> Partitioner.SUB_KEY;
        case "key" -> Partitioner.KEY;
        default -> throw new TypeConversionException("give sub-key or key");
      };
    }
  }

  @Command(
      description = {
        "Creates TOPIC.partitions, which gets all that the topic has and will have.",
        "From then on, retention keeps whatever has not been copied. 'topic delete' ends the copy."
      })
  void create(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(
              names = "--partitions",
              required = true,
              paramLabel = "N",
              description = "From 1 to " + Partitioning.MOST_PARTITIONS + ", for life.")
          int partitions,
      @Option(
              names = "--by",
              required = true,
              paramLabel = "sub-key|key",
              converter = By.class,
              description = BY)
          Partitioner by,
      @Mixin ClusterOptions cluster)
      throws IOException {
    String created =
        cluster.ask(
            admin -> {
              admin.createPartitions(topic, partitions, by);
              return topic + Partitioning.SUFFIX + ", with " + Units.count(partitions, "partition");
            });
    String next =
        cluster.isLocal()
            ? "The local cluster's copier logs to " + startCopierOf(Latest.folder()) + "."
            : "It is written only while 'braid partitions run' is running.";
    cluster.done("Created " + created + ". " + next);
  }

  static LocalCopier copierOf(Path cluster) throws IOException {
    return new LocalCopier(
        cluster,
        new Launch(
            "dev.braid.cli.BraidMain",
            Launch.DEFAULT.classpath(),
            _ -> List.of(),
            Map.of(),
            0,
            true));
  }

  /** Of the cluster that was last started from here. Returns its log. */
  static Path startCopierOf(Path cluster) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("partitions", "run"));
    arguments.add("--seeds=" + Latest.SEEDS.read().orElseThrow());
    Latest.CREDENTIALS.read().ifPresent(it -> arguments.add("--credentials=" + it));
    LocalCopier copier = copierOf(cluster);
    copier.start(arguments);
    return copier.log();
  }

  @Command(
      description =
          "Writes every partitioned copy that it has the rights to, until it is stopped. Run two or"
              + " more, on different machines.")
  void run(@Mixin ClusterOptions cluster) throws InterruptedException {
    try (StopSignal signal = new StopSignal();
        Braid braid = cluster.connect()) {
      Partitions.run(braid, signal.received());
    }
  }
}
