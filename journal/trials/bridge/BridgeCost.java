// ./braid java BridgeCost.java SEEDS KAFKA SETTINGS_FILE COUNT:BYTES:SUB_KEYS...
// Times one bridge over a backlog. The CPU is this whole process's.
import dev.braid.bridge.Bridge;
import dev.braid.bridge.KafkaSettings;
import dev.braid.client.Braid;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

void main(String[] args) throws Exception {
  try (Braid braid = Braid.connect(args[0]);
      Admin kafka = Admin.create(Map.of("bootstrap.servers", args[1]))) {
    var settings = KafkaSettings.of(args[1], Optional.of(Path.of(args[2])));
    for (String load : List.of(args).subList(3, args.length)) {
      int[] size = Stream.of(load.split(":")).mapToInt(Integer::parseInt).toArray();
      String topic = "cost-" + System.nanoTime();
      braid.admin().createTopic(topic, 4, TopicSettings.DEFAULT.withSplitting(false));
      kafka.createTopics(List.of(new NewTopic(topic, 8, (short) 1))).all().get();
      try (var producer = braid.producer(topic)) {
        for (int i = 0; i < size[0]; i++) {
          int order = i % size[2];
          producer.send(Message.of("shop-" + order % 100, "order-" + order, new byte[size[1]]));
        }
      }
      Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
      IntStream.range(0, 8)
          .forEach(i -> ends.put(new TopicPartition(topic, i), OffsetSpec.latest()));
      var options =
          new Bridge.Options(topic, GroupSettings.DEFAULT, settings, topic, Duration.ofSeconds(10));
      long began = System.nanoTime();
      long cpu = cpuNanos();
      try (var _ = Bridge.start(braid, options)) {
        while (kafka.listOffsets(ends).all().get().values().stream()
                .mapToLong(it -> it.offset())
                .sum()
            < size[0]) {
          Thread.sleep(50);
        }
        double rate = size[0] * 1e9 / (System.nanoTime() - began);
        System.out.printf(
            "%s: %.0f a second, %.1f us each%n", load, rate, (cpuNanos() - cpu) / 1e3 / size[0]);
      }
      kafka.deleteTopics(List.of(topic)).all().get();
    }
  }
}

long cpuNanos() {
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
}
