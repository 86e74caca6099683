package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.client.Braid;
import dev.braid.client.MicrometerMetrics;
import dev.braid.client.NamedProducer;
import dev.braid.client.OpenTelemetryTracing;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.Build;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Checks docs/telemetry.md against a real node. */
@Timeout(300)
class TelemetryIT {
  private static final String SHADED =
      "../../modules/client-shaded/target/braid-client-shaded-%s.jar"
          .formatted(Build.name().split(" ", 2)[0]);
  private static final Message PAYMENT = Message.of("merchant", "order", new byte[1]);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final InMemorySpanExporter spans = InMemorySpanExporter.create();
  private final OpenTelemetrySdk sdk =
      OpenTelemetrySdk.builder()
          .setTracerProvider(
              SdkTracerProvider.builder()
                  .addSpanProcessor(SimpleSpanProcessor.create(spans))
                  .build())
          .build();

  @BeforeEach
  void start() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
  }

  @Test
  void theShadedClientRunsEachGuideWithOnlyItsLibraryAndRunsWithNeither() throws Exception {
    String tracing =
        """
        import io.opentelemetry.api.trace.*;
        import io.opentelemetry.context.*;
        import io.opentelemetry.sdk.*;
        import io.opentelemetry.sdk.trace.*;
        OpenTelemetrySdk openTelemetry =
            OpenTelemetrySdk.builder().setTracerProvider(SdkTracerProvider.builder().build()).build();
        """;
    assertThat(run("opentelemetry", tracing, guide(2))).contains("same trace: true");

    String metrics =
        """
        import io.micrometer.core.instrument.simple.*;
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        """;
    assertThat(run("micrometer", metrics, guide(1))).contains("saved 1");

    String plain =
        """
        Braid.class.getDeclaredMethods(); // As a framework does to a bean.
        try (Braid braid = Braid.connect("localhost:7400")) {
          braid.producer("payments").send(Message.of("merchant", "", new byte[1])).join();
          var got = new CompletableFuture<Delivery>();
          braid.worker("payments", "plain", got::complete);
          System.out.println("offset " + got.join().offset());
        }
        """;
    assertThat(run("slf4j-api", "", plain)).contains("offset 0");
  }

  @Test
  void callsAreCountedAndTracedUntilTheirStagesEnd() {
    try (Braid braid = observed()) {
      braid.producer("payments").send(PAYMENT).join();
      var booked = new CompletableFuture<Void>();
      braid.asyncWorker(
          "payments",
          "ledger",
          WorkerOptions.DEFAULT,
          it -> it.attempt() == 1 ? CompletableFuture.failedFuture(new IOException()) : booked);
      Wait.until(() -> assertThat(calls("failed")).isPositive());
      Wait.until(() -> assertThat(started("calls")).isGreaterThan(calls("failed")));
      assertThat(calls("handled")).isZero();

      booked.complete(null);
      Wait.until(() -> assertThat(calls("handled")).isPositive());
    }
    assertThat(registry.get("braid.client.handled").timer().count()).isEqualTo(calls("handled"));
    AttributeKey<String> type = AttributeKey.stringKey("messaging.operation.type");
    SpanData send = spans("send").getFirst();
    assertThat(send.getAttributes().get(type)).isEqualTo("send");
    assertThat(spans("process"))
        .allSatisfy(it -> assertThat(it.getAttributes().get(type)).isEqualTo("process"))
        .allSatisfy(
            it ->
                assertThat(it.getLinks())
                    .map(link -> link.getSpanContext().getSpanId())
                    .containsExactly(send.getSpanId()))
        .allMatch(it -> it.getParentSpanId().equals(spans("send").getFirst().getSpanId()))
        .map(it -> it.getStatus().getStatusCode())
        .startsWith(StatusCode.ERROR)
        .endsWith(StatusCode.UNSET);
  }

  @Test
  void aMessageWithNoRoomOrWithItsOwnContextIsUnchangedAndABatchLinksTheOthers() {
    Map<String, byte[]> most = new HashMap<>();
    IntStream.range(0, Limits.HEADERS).forEach(it -> most.put("h" + it, new byte[0]));
    Map<String, byte[]> malformed = Map.of("traceparent", new byte[] {-1, 0});
    List<Message> unchanged =
        List.of(
            new Message("own", "", malformed, new byte[0]),
            new Message("many", "", most, new byte[0]),
            Message.of("k", "", new byte[Limits.MESSAGE_BYTES - 1]));
    Map<String, Message> got = new ConcurrentHashMap<>();
    try (Braid braid = observed()) {
      Producer producer = braid.producer("payments");
      Stream.concat(Stream.generate(() -> PAYMENT).limit(20), unchanged.stream())
          .forEach(it -> producer.send(it).join());
      braid.batchWorker(
          "payments",
          "ledger",
          WorkerOptions.DEFAULT,
          batch -> batch.stream().map(Delivery::message).forEach(it -> got.put(it.key(), it)));
      Wait.until(() -> assertThat(got).hasSize(4));
    }
    for (Message it : unchanged) {
      assertThat(got.get(it.key()).headers()).containsExactlyInAnyOrderEntriesOf(it.headers());
    }
    assertThat(spans("process"))
        .flatMap(SpanData::getLinks)
        .map(it -> it.getSpanContext().getSpanId())
        .isNotEmpty()
        .isSubsetOf(spans("send").stream().map(SpanData::getSpanId).toList());
  }

  @Test
  void aNamedProducersReplayIsTheSameMessageAndFailedSendsAreCounted() {
    try (Braid braid = observed()) {
      var checkout = sdk.getTracer("shop").spanBuilder("checkout").startSpan();
      try (var _ = checkout.makeCurrent()) {
        assertThat(new String(OpenTelemetryTracing.currentHeaders().get("traceparent"), UTF_8))
            .contains(checkout.getSpanContext().getSpanId());
        braid.namedProducer("payments", "outbox").send(1, PAYMENT).join();
      }
      NamedProducer replay = braid.namedProducer("payments", "outbox");
      assertThat(replay.send(1, PAYMENT).join().isDuplicate()).isTrue();
      assertThatThrownBy(() -> replay.send(0, PAYMENT)).hasMessageContaining("does not rise");
      assertThat(sends("not_written")).isOne();

      cluster.processes.node(1).kill();
      var hasty = ProducerOptions.DEFAULT.withDeadline(Duration.ofMillis(200));
      Producer producer = braid.producer("payments", hasty);
      var failure = (SendException) catchThrowable(producer.send(PAYMENT)::join).getCause();
      assertThatThrownBy(producer.resend(failure)::join).hasCauseInstanceOf(SendException.class);
    }
    assertThat(started("sends")).isEqualTo(5);
    assertThat(sends("saved")).isEqualTo(2);
    assertThat(sends("not_written") + sends("unknown")).isEqualTo(3);
  }

  private Braid observed() {
    return Braid.builder()
        .seeds(Address.parseAll(cluster.seeds()))
        .telemetry(new OpenTelemetryTracing(sdk))
        .telemetry(new MicrometerMetrics(registry))
        .build();
  }

  private long started(String what) {
    return (long) registry.get("braid.client." + what + ".started").counter().count();
  }

  private long sends(String outcome) {
    return registry
        .get("braid.client.sends")
        .tags("topic", "payments", "outcome", outcome)
        .timer()
        .count();
  }

  private long calls(String outcome) {
    return registry
        .get("braid.client.calls")
        .tags("group", "ledger", "outcome", outcome)
        .timer()
        .count();
  }

  private List<SpanData> spans(String operation) {
    return spans.getFinishedSpanItems().stream()
        .filter(it -> it.getName().equals(operation + " payments"))
        .toList();
  }

  private static String guide(int block) throws IOException {
    String page = Files.readString(Path.of("../../docs/telemetry.md"));
    return page.split("```java\n", -1)[block].split("```", -1)[0];
  }

  /** On a class path of the shaded client, SLF4J, and the jars whose names begin so. */
  private String run(String library, String declarations, String code) throws Exception {
    String source =
        """
        import dev.braid.client.*;
        import dev.braid.protocol.model.*;
        %s
        void main() { %s }
        """
            .formatted(declarations, code.replace("localhost:7400", cluster.seeds()));
    String jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(jar -> new File(jar).getName().matches("(slf4j-api|" + library + ").*"))
            .collect(joining(File.pathSeparator, SHADED + File.pathSeparator, ""));
    String java = ProcessHandle.current().info().command().orElseThrow();
    Path file = Files.writeString(folder.resolve("Guide.java"), source);
    Process program =
        new ProcessBuilder(java, "-cp", jars, file.toString()).redirectErrorStream(true).start();
    String output = new String(program.getInputStream().readAllBytes(), UTF_8);
    assertThat(program.waitFor()).as(output).isZero();
    return output;
  }
}
