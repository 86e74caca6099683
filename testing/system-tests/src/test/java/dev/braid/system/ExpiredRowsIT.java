package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.NamedProducer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.UnprovedException;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A copy that begins after a named producer's rows have expired stores none of them again. */
@Tag("slow")
class ExpiredRowsIT {
  private static final ProducerOptions REPLAYING =
      ProducerOptions.DEFAULT.withReplaying(true).withDeadline(Wait.LIMIT);

  @RegisterExtension final TestCluster east = new TestCluster();
  @RegisterExtension final TestCluster west = new TestCluster();
  @TempDir Path folder;

  private Release release;

  @BeforeEach
  void storeRowsThatExpire() throws IOException {
    release = new Release(folder);
    east.start(1, Map.of());
    west.start(1, Map.of());
    var settings = TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofMillis(1));
    east.admin.createTopic("pay", 2, settings);
    assertThat(storedOf(east, 20)).hasSize(20);
    Wait.until(
        () ->
            assertThat(new LiveLanes(east.admin, "pay", Query.ALL).parentsFirst())
                .allMatch(it -> it.extent().start() == it.extent().end()));
  }

  @Test
  void afterAForcedPromotion() throws IOException {
    String sites = " --timeout 60s --from %s --to %s".formatted(east.seeds(), west.seeds());
    startAndKill("mirror run pay" + sites, "mirroring pay");
    release.succeed("mirror promote pay --force --timeout 60s --seeds " + west.seeds(), "");

    assertThat(storedOf(west, 22)).containsExactly(20L, 21L);
  }

  @Test
  void afterARestore() throws IOException {
    String place = " --timeout 60s --archive " + Files.createDirectory(folder.resolve("archive"));
    startAndKill("archive run pay --seeds " + east.seeds() + place, "archiving pay");
    release.succeed("archive restore pay --seeds " + west.seeds() + place, "");

    assertThat(storedOf(west, 22)).containsExactly(20L, 21L);
  }

  private void startAndKill(String words, String started) throws IOException {
    Path log = folder.resolve("copier");
    Process copier =
        release.command(words).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      Wait.until(() -> assertThat(log).content().contains(started));
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  /** Sends the rows below a number, and returns those that this stored. */
  private static List<Long> storedOf(TestCluster site, long end) {
    NamedProducer producer = site.braid.namedProducer("pay", "outbox", REPLAYING);
    List<Long> stored = new ArrayList<>();
    for (long row = 0; row < end; row++) {
      try {
        var receipt = producer.send(row, Message.of("m" + row, "order", new byte[1])).join();
        if (receipt.status() == NamedProducer.Status.STORED) {
          stored.add(row);
        }
      } catch (CompletionException e) {
        assertThat(e).hasCauseInstanceOf(UnprovedException.class);
      }
    }
    producer.abort();
    return stored;
  }
}
