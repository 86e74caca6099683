// java TelemetryCost.java SEEDS, with the client, Micrometer and OpenTelemetry's SDK at hand.
// Prints this process's CPU to send and handle one message. Every span is sampled, and none
// exported.
import dev.braid.client.Braid;
import dev.braid.client.MicrometerMetrics;
import dev.braid.client.OpenTelemetryTracing;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.opentelemetry.sdk.OpenTelemetrySdk;

static final int COUNT = 300_000;

void main(String[] args) throws Exception {
  for (int round = 0; round < 4; round++) {
    for (String kind : List.of("none", "metrics", "traces")) {
      Braid.Builder builder = Braid.builder().seeds(Address.parseAll(args[0]));
      if (kind.equals("metrics")) {
        builder.telemetry(new MicrometerMetrics(new SimpleMeterRegistry()));
      } else if (kind.equals("traces")) {
        builder.telemetry(new OpenTelemetryTracing(OpenTelemetrySdk.builder().build()));
      }
      try (Braid braid = builder.build()) {
        String topic = "cost-" + System.nanoTime();
        braid.admin().createTopic(topic, 4, TopicSettings.DEFAULT.withSplitting(false));
        var left = new CountDownLatch(COUNT);
        long cpu = cpuNanos();
        braid.worker(topic, "ledger", _ -> left.countDown());
        var producer = braid.producer(topic);
        for (int i = 0; i < COUNT; i++) {
          producer.send(Message.of("shop-" + i % 100, "order-" + i, new byte[20]));
        }
        left.await();
        System.out.printf("%d %s %.1f us%n", round, kind, (cpuNanos() - cpu) / 1e3 / COUNT);
      }
    }
  }
}

long cpuNanos() {
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
}
