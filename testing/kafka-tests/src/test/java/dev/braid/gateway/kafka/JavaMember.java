package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A member, for {@code judge_groups.py}: [SETTING=VALUE]... SERVERS TOPIC GROUP FILE. */
public final class JavaMember {
  private JavaMember() {}

  public static void main(String[] args) throws IOException {
    int first = args.length - 4;
    Properties settings = new Properties();
    settings.putAll(Map.of("bootstrap.servers", args[first], "group.id", args[first + 2]));
    settings.putAll(Map.of("auto.offset.reset", "earliest", "enable.auto.commit", "false"));
    settings.putAll(Map.of("request.timeout.ms", "3000", "max.poll.interval.ms", "15000"));
    List.of(args)
        .subList(0, first)
        .forEach(it -> settings.put(it.split("=", 2)[0], it.split("=", 2)[1]));
    if (!settings.containsKey("group.protocol")) {
      settings.putAll(Map.of("session.timeout.ms", "6000", "heartbeat.interval.ms", "500"));
    }
    long self = ProcessHandle.current().pid();
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text);
        var out = new FileOutputStream(args[first + 3], true)) {
      consumer.subscribe(List.of(args[first + 1]));
      while (true) {
        var records = consumer.poll(Duration.ofSeconds(1));
        for (var record : records) {
          out.write(JavaConsumer.lineOf(record).getBytes(UTF_8));
        }
        if (!records.isEmpty()) {
          out.write(("committing " + self + placesIn(records.nextOffsets())).getBytes(UTF_8));
          try {
            consumer.commitSync(records.nextOffsets());
            out.write(("committed " + self + "\n").getBytes(UTF_8));
          } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
            out.write(("refused " + self + "\n").getBytes(UTF_8));
          }
        }
      }
    }
  }

  private static String placesIn(Map<TopicPartition, OffsetAndMetadata> offsets) {
    return offsets.entrySet().stream()
        .map(it -> " " + it.getKey().partition() + ":" + it.getValue().offset())
        .collect(Collectors.joining("", "", "\n"));
  }
}
