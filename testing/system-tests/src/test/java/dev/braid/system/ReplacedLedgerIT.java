package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.examples.Ledger;
import dev.braid.examples.Payments;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The example {@link Ledger} must lose no entry when its replacement starts before it has ended.
 * The replacement may wait, or refuse to start.
 *
 * <p>Neither locked the book, and each cut it back to its own idea of the end before every entry.
 */
@Tag("slow")
class ReplacedLedgerIT {
  private static final int ORDERS = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Process> ledgers = new ArrayList<>();
  private Path book;

  @Test
  void theNewLedgerStartsBeforeTheOldOneEnds(@TempDir Path folder) throws Exception {
    replaceLedger(folder, true);
  }

  /** The control. */
  @Test
  void theNewLedgerStartsAfterTheOldOneEnds(@TempDir Path folder) throws Exception {
    replaceLedger(folder, false);
  }

  private void replaceLedger(Path folder, boolean overlap) throws Exception {
    book = folder.resolve("book");
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 4, TopicSettings.DEFAULT);
    Process old = startLedger();
    payAndAwaitBooking();
    if (overlap) {
      Process next = startLedger();
      for (int i = 0; i < 200 && next.isAlive() && group().workers() < 2; i++) {
        Wait.millis(100);
      }
    }
    payAndAwaitBooking();
    old.destroy();
    old.waitFor();
    if (ledgers.stream().noneMatch(Process::isAlive)) {
      startLedger();
    }
    payAndAwaitBooking();

    long booked = Files.readAllLines(book).stream().map(it -> it.split(" ")[0]).distinct().count();
    assertThat(booked).isEqualTo(3 * 3 * ORDERS);
  }

  private Process startLedger() throws IOException {
    ledgers.add(ExamplesIT.java(Ledger.class, cluster, book.toString()));
    return ledgers.getLast();
  }

  private void payAndAwaitBooking() throws Exception {
    assertThat(ExamplesIT.java(Payments.class, cluster, "" + ORDERS).waitFor()).isZero();
    Wait.until(
        () -> {
          GroupLag.Total group = group();
          assertThat(group.unansweredLanes() + group.lagMessages()).isZero();
        });
    Wait.millis(1_000); // For its progress to be committed.
  }

  private GroupLag.Total group() {
    Snapshot now = cluster.snapshot();
    List<GroupLag.Total> groups = GroupLag.totals(now, now.topics("payments"));
    assertThat(groups).isNotEmpty();
    return groups.getFirst();
  }

  @AfterEach
  void killLedgers() {
    ledgers.forEach(Process::destroyForcibly);
  }
}
