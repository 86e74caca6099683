package dev.braid.system;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.examples.Ledger;
import dev.braid.examples.Payments;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ExamplesIT {
  private static final int ORDERS = 1_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The ledger is killed part-way, and its group rewound, so that it must see duplicates. */
  @Test
  void theLedgerBooksEachPaymentOnceAndInOrder(@TempDir Path folder) throws Exception {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 4, TopicSettings.DEFAULT);
    assertThat(java(Payments.class, "" + ORDERS).waitFor()).isZero();

    Path book = folder.resolve("book");
    runLedgerUntil(book, () -> assertThat(book.toFile().length()).isGreaterThan(1_000));
    cluster.admin.seekGroup("payments", "ledger", GroupSettings.BEGINNING);
    Wait.until(() -> assertThat(lag()).isEqualTo(3 * ORDERS));
    runLedgerUntil(book, () -> assertThat(lag()).isZero());

    Map<String, List<String>> stepsByOrder =
        Files.readAllLines(book).stream()
            .map(line -> List.of(line.split(" ")))
            .collect(groupingBy(words -> words.get(2), mapping(List::getLast, toList())));
    assertThat(stepsByOrder.values())
        .hasSize(ORDERS)
        .containsOnly(List.of("authorized", "captured", "settled"));
  }

  @Test
  void theyReachASecuredCluster() throws Exception {
    cluster.startSecure(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    assertThat(java(Payments.class, "1").waitFor()).isZero();
  }

  private void runLedgerUntil(Path book, Runnable assertion) throws Exception {
    Process ledger = java(Ledger.class, book.toString());
    try {
      Wait.until(assertion);
    } finally {
      ledger.destroyForcibly().waitFor();
    }
  }

  private long lag() {
    Snapshot now = cluster.snapshot();
    GroupLag.Total group = GroupLag.totals(now, now.topics("payments")).getFirst();
    assertThat(group.unansweredLanes()).isZero();
    return group.lagMessages();
  }

  private Process java(Class<?> main, String argument) throws IOException {
    return java(main, cluster, argument);
  }

  /** Starts an example in a process of its own. */
  static Process java(Class<?> main, TestCluster cluster, String argument) throws IOException {
    ProcessBuilder example =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName(),
            cluster.seeds(),
            argument);
    cluster
        .processes
        .authority()
        .map(it -> it.client(Authority.ADMIN).toString())
        .ifPresent(folder -> example.environment().put("BRAID_CREDENTIALS", folder));
    return example
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
