import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A job of two readers, which goes on from its last checkpoint: SERVERS TOPIC GROUP FILE. */
public final class FlinkMember implements KafkaRecordDeserializationSchema<String> {
  private static final long serialVersionUID = 1;

  private final String file;
  private transient Lines lines;

  private FlinkMember(String file) {
    this.file = file;
  }

  @Override
  public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<String> next) {
    lines = lines == null ? new Lines(file) : lines;
    lines.add(record);
  }

  @Override
  public TypeInformation<String> getProducedType() {
    return Types.STRING;
  }

  public static void main(String[] args) throws Exception {
    Path checkpoints = Files.createDirectories(Path.of(args[3] + ".checkpoints"));
    Map<String, String> settings = new HashMap<>();
    settings.put("execution.checkpointing.dir", "" + checkpoints.toUri());
    settings.put("execution.checkpointing.interval", "1s");
    try (var files = Files.walk(checkpoints)) {
      files
          .filter(it -> it.endsWith("_metadata"))
          .max(Comparator.comparing(it -> it.toFile().lastModified()))
          .ifPresent(it -> settings.put("execution.state-recovery.path", "" + it.toUri()));
    }
    var source =
        KafkaSource.<String>builder()
            .setBootstrapServers(args[0])
            .setTopics(args[1])
            .setGroupId(args[2])
            .setDeserializer(new FlinkMember(args[3]));
    Lines.TIMEOUTS.forEach(source::setProperty);
    var flink =
        StreamExecutionEnvironment.createLocalEnvironment(2, Configuration.fromMap(settings));
    flink
        .fromSource(source.build(), WatermarkStrategy.noWatermarks(), args[1])
        .sinkTo(new DiscardingSink<>());
    flink.execute();
  }
}
