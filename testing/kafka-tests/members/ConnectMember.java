import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.cli.ConnectStandalone;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/** A sink with two tasks, in a standalone worker of Kafka Connect: SERVERS TOPIC GROUP FILE. */
public final class ConnectMember extends SinkConnector {
  private static final String BYTES = "org.apache.kafka.connect.converters.ByteArrayConverter";

  /** Connect commits what this has been given. */
  public static final class Writer extends SinkTask {
    private final Lines lines = new Lines(System.getProperty("file"));

    @Override
    public void put(Collection<SinkRecord> records) {
      for (SinkRecord it : records) {
        lines.add(
            it.kafkaPartition(),
            it.kafkaOffset(),
            (byte[]) it.key(),
            header(it, "braid-sub-key"),
            (byte[]) it.value(),
            header(it, "braid-id"));
      }
    }

    private static byte[] header(SinkRecord record, String name) {
      return (byte[]) record.headers().lastWithName(name).value();
    }

    @Override
    public String version() {
      return "1";
    }

    @Override
    public void start(Map<String, String> settings) {}

    @Override
    public void stop() {}
  }

  public static void main(String[] args) throws IOException {
    System.setProperty("file", args[3]);
    Path folder = Files.createTempDirectory(Path.of(args[3]).getParent(), "connect");
    List<String> worker =
        new ArrayList<>(List.of("bootstrap.servers=" + args[0], "listeners=http://127.0.0.1:0"));
    worker.add("offset.storage.file.filename=" + folder.resolve("offsets"));
    worker.addAll(List.of("offset.flush.interval.ms=1000", "plugin.discovery=service_load"));
    List.of("key", "value", "header").forEach(it -> worker.add(it + ".converter=" + BYTES));
    Lines.TIMEOUTS.forEach((name, value) -> worker.add("consumer." + name + "=" + value));
    List<String> sink =
        List.of(
            "name=sink",
            "connector.class=ConnectMember",
            "tasks.max=2",
            "topics=" + args[1],
            "consumer.override.group.id=" + args[2]);
    ConnectStandalone.main(
        new String[] {
          "" + Files.write(folder.resolve("worker.properties"), worker),
          "" + Files.write(folder.resolve("sink.properties"), sink)
        });
  }

  @Override
  public Class<? extends Task> taskClass() {
    return Writer.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int count) {
    return Collections.nCopies(count, Map.of());
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef();
  }

  @Override
  public String version() {
    return "1";
  }

  @Override
  public void start(Map<String, String> settings) {}

  @Override
  public void stop() {}
}
