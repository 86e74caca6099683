package dev.braid.spring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Address;
import dev.braid.api.Braid;
import dev.braid.api.Delivery;
import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.Producer;
import dev.braid.api.Worker;
import dev.braid.micrometer.ObservedBraid;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.tracing.Tracer;
import io.netty.channel.epoll.Epoll;
import io.netty.util.Version;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

class PublishedClientIT {
  private static ReleasedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = new ReleasedCluster(directory);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  record Booked(Delivery delivery, String traceId) {}

  @SpringBootApplication
  static class Shop {
    final BlockingQueue<Booked> booked = new LinkedBlockingQueue<>();

    @Bean
    Braid braid(MeterRegistry meters, ObservationRegistry observations) throws IOException {
      Braid plain =
          Braid.builder()
              .seeds(Address.parseAll(cluster.seeds()))
              .credentials(cluster.credentials())
              .build();
      return new ObservedBraid(plain, meters, observations);
    }

    @Bean
    Producer producer(Braid braid) {
      return braid.producer("payments");
    }

    @Bean
    Worker ledger(Braid braid, Tracer tracer) {
      return braid.worker(
          "payments",
          "ledger",
          it -> booked.add(new Booked(it, tracer.currentSpan().context().traceId())));
    }
  }

  @Test
  void aSpringBootApplicationSendsAndReceivesOverTlsWithMetricsAndTraces() throws Exception {
    assertThat(Version.identify().get("netty-handler").artifactVersion()).startsWith("4.1.");
    try (var shop = SpringApplication.run(Shop.class)) {
      Message payment = Message.of("merchant-1", "order-7", new byte[] {42});
      Observation checkout = Observation.start("checkout", shop.getBean(ObservationRegistry.class));
      String trace =
          checkout.scoped(() -> shop.getBean(Tracer.class).currentSpan().context().traceId());
      MessageId id =
          checkout.scoped(() -> shop.getBean(Producer.class).send(payment)).get(60, SECONDS);

      Booked booked = shop.getBean(Shop.class).booked.poll(60, SECONDS);
      assertThat(booked.delivery.id()).isEqualTo(id);
      assertThat(booked.traceId).isEqualTo(trace);
      assertThat(booked.delivery.message().headers().get("traceparent"))
          .asString()
          .startsWith("00-" + trace);
      shop.getBean(Braid.class).close(); // So that every observation has stopped.
      MeterRegistry meters = shop.getBean(MeterRegistry.class);
      for (String name : new String[] {"braid.send", "braid.handle", "braid.delivery.age"}) {
        assertThat(meters.get(name).tag("topic", "payments").timer().count()).as(name).isOne();
      }
    }
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void bothCopiesOfNettyLoadTheirNativeCode() throws Exception {
    assertThat(Epoll.isAvailable()).isTrue();
    for (String type : new String[] {"channel.epoll.Epoll", "handler.ssl.OpenSsl"}) {
      Class.forName("dev.braid.shaded.io.netty." + type)
          .getMethod("ensureAvailability")
          .invoke(null);
    }
  }

  @Test
  void theClientAndItsTwoDependenciesWorkAsModules(@TempDir Path app) throws Exception {
    String modules =
        Stream.of(
                Braid.class, Class.forName("dev.braid.client.BraidClient"), org.slf4j.Logger.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation().getPath())
            .collect(Collectors.joining(File.pathSeparator));
    Files.writeString(
        app.resolve("module-info.java"),
        "module shop { requires dev.braid.api; requires org.slf4j; }");
    Path main = Files.createDirectory(app.resolve("shop")).resolve("Main.java");
    Files.writeString(
        main,
        """
        package shop;
        import dev.braid.api.*;
        public class Main {
          public static void main(String[] given) {
            var builder = Braid.builder().seeds(Address.parseAll(given[0]));
            try (Braid braid = builder.credentials(java.nio.file.Path.of(given[1])).build()) {
              braid.admin().createTopic("refunds", 1, TopicSettings.DEFAULT);
              braid.producer("refunds").send(Message.of("merchant-1", "", new byte[1])).join();
              System.out.println("acknowledged");
            }
          }
        }
        """);
    String java = System.getProperty("java.home") + "/bin/java";
    cluster.run(
        java + "c", "-p", modules, "-d", app + "/out", main.toString(), app + "/module-info.java");
    assertThat(
            cluster.run(
                java,
                "-p",
                modules + File.pathSeparator + app + "/out",
                "-m",
                "shop/shop.Main",
                cluster.seeds(),
                cluster.credentials().toString()))
        .contains("acknowledged");
  }
}
