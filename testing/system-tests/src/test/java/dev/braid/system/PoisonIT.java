package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.history.Query;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.server.local.LocalNode;
import dev.braid.view.GroupLag;
import dev.braid.view.ParkedRow;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import dev.braid.view.Trace;
import dev.braid.view.Units;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Poison messages as an operator meets them: through the command line and the metrics. */
class PoisonIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Delivery> booked = new CopyOnWriteArrayList<>();
  private Release release;
  private Producer producer;
  private volatile boolean fixed;

  @Test
  void aStuckMessageIsShownSkippedDeadLetteredAndReleased(@TempDir Path folder) throws Exception {
    release = new Release(folder);
    cluster.start(3, Map.of());
    braid("topic create pay --lanes 1 --splitting off");
    producer = cluster.braid.producer("pay");
    for (int i = 0; i < 2; i++) {
      cluster.braid.batchWorker("pay", "ledger", WorkerOptions.DEFAULT, this::book);
    }

    send("skipped", "1", "one", "2");
    String id = awaitStuck().id();
    assertThat(settled(0, "group describe pay ledger"))
        .containsPattern(id + " +shop +skipped .*NumberFormatException.*\"one\"");
    Wait.until(
        () ->
            assertThat(ofEveryNode(this::metrics))
                .containsPattern(
                    "braid_group_stuck_seconds.*NumberFormatException.*key=\"shop\",offset=\"1\",sub_key=\"skipped\""));
    awaitStates("skipped", "handled", "stuck", "waiting");
    assertThat(settled(1, "group dead-letter pay ledger " + id)).contains("no dead-letter topic");
    assertThat(settled(1, "group skip pay ledger 1-1")).contains("is not stuck on 1-1");
    settled(0, "group skip pay ledger " + id);
    awaitBooked("skipped", "1", "2");
    assertThat(ofEveryNode(this::log)).containsPattern("AUDIT: .*an operator skipped .*" + id);

    braid("group alter pay ledger --dead-letter-topic pay.dead");
    assertThat(settled(0, "topic list")).containsPattern("pay.dead .* for ever");
    send("by-hand", "3", "four", "5");
    settled(0, "group dead-letter pay ledger " + awaitStuck().id());
    awaitParked("by-hand", 2);
    awaitStates("by-hand", "handled", "parked", "parked");
    settled(0, "group release pay ledger shop by-hand --discard 1");
    awaitBooked("by-hand", "3", "5");

    theGroupsPolicyParksAnOrderUntilItIsReleased();
    healthNamesTheCommandThatFreesOtherOrders();
  }

  private void theGroupsPolicyParksAnOrderUntilItIsReleased() {
    braid("group alter pay ledger --dead-letter-topic pay.dead --attempts 3");
    send("parked", "6", "seven", "8");
    List<ParkedRow> parked =
        Wait.reading(
            () -> {
              send("other", "0");
              return ledger().parked();
            },
            it -> assertThat(it).extracting(ParkedRow::subKey).containsExactly("parked"));
    ByHand.split(cluster.admin, parked.getFirst().lane(), 2);
    send("parked", "9");
    awaitParked("parked", 3);
    assertThat(braid("consume pay.dead --group reader --count 5").lines())
        .containsExactly("four", "5", "seven", "8", "9");
    cluster.processes.kill();
    cluster.processes.start();
    cluster.awaitHealthy();
    awaitParked("parked", 3);
    awaitStates("parked", "handled", "parked", "parked", "parked");

    fixed = true;
    settled(0, "group release pay ledger shop parked");
    send("parked", "10");
    awaitBooked("parked", "6", "seven", "8", "9", "10");
    Wait.until(() -> assertThat(ledger().parked()).isEmpty());
    awaitStates("parked", "handled", "handled", "handled", "handled", "handled");
    assertThat(booked)
        .extracting(it -> it.id().producer())
        .containsOnly(booked.getFirst().id().producer());
    assertThat(settled(1, "group release pay ledger shop parked")).contains("has not parked");
  }

  private void healthNamesTheCommandThatFreesOtherOrders() {
    fixed = false;
    send("passed", "eleven");
    StuckMessage stuck = awaitStuck();
    String id = stuck.id();
    ByHand.split(cluster.admin, stuck.lane(), 2);
    send("passed", "12");
    send("behind", "13");
    Wait.until(
        () ->
            assertThat(refusal("cluster health"))
                .contains(id, "whole lanes that wait", "braid group pass pay ledger"));
    Wait.until(() -> assertThat(braid("cluster health --node 1")).contains(id));

    braid("group pass pay ledger");
    Wait.until(() -> assertThat(braid("cluster health")).contains(id));
    awaitBooked("behind", "13");
    awaitStates("passed", "stuck", "waiting");
    fixed = true;
    awaitBooked("passed", "eleven", "12");
  }

  /** As the command and the console's trace give them. A change of leader may come between. */
  private void awaitStates(String order, String... states) {
    var query = new Query(Optional.of("shop"), Optional.of(order), 0, Long.MAX_VALUE);
    Wait.until(
        () -> {
          assertThat(Trace.of(cluster.admin, "pay", query, Wait.LIMIT).messages())
              .extracting(it -> Units.word(it.states().get("ledger")))
              .containsExactly(states);
          assertThat(statesRead(order, states)).containsExactly(states);
        });
  }

  /** No change of leader excuses a false "handled", so that ends the wait. */
  private List<String> statesRead(String order, String... due) {
    List<String> read =
        braid("read pay --group ledger --key shop --sub-key " + order)
            .lines()
            .filter(line -> line.contains("\t"))
            .map(line -> line.substring(0, line.indexOf('\t')))
            .toList();
    for (int i = 0; i < Math.min(read.size(), due.length); i++) {
      if (read.get(i).equals("handled") && !due[i].equals("handled")) {
        throw new IllegalStateException(order + " is shown as " + read);
      }
    }
    return read;
  }

  private void book(List<Delivery> batch) {
    if (!fixed) {
      batch.forEach(PoisonIT::parse);
    }
    booked.addAll(batch);
  }

  /** An operator may pass over any failure, and the policy only a rejection. */
  private static void parse(Delivery delivery) {
    try {
      assertThat(Long.parseLong(textOf(delivery))).isNotNegative();
    } catch (NumberFormatException e) {
      throw delivery.message().subKey().equals("parked") ? new PoisonMessageException(e) : e;
    }
  }

  private void send(String order, String... amounts) {
    for (String amount : amounts) {
      producer.send(Message.of("shop", order, amount.getBytes(UTF_8))).join();
    }
  }

  /** From one view, since a new leader knows of no failure until it has seen some. */
  private StuckMessage awaitStuck() {
    AtomicReference<GroupLag> seen = new AtomicReference<>();
    Wait.until(() -> assertThat(seen.updateAndGet(_ -> ledger()).stuck()).hasSize(1));
    return seen.get().stuck().getFirst();
  }

  private void awaitParked(String order, int letters) {
    Wait.until(
        () ->
            assertThat(braid("group describe pay ledger"))
                .containsPattern("shop +" + order + " +\\d+ +parked +" + letters + " "));
  }

  /** First deliveries, in order. */
  private void awaitBooked(String order, String... amounts) {
    Wait.until(
        () ->
            assertThat(
                    booked.stream()
                        .filter(it -> it.message().subKey().equals(order))
                        .map(PoisonIT::textOf)
                        .distinct())
                .containsExactly(amounts));
  }

  private static String textOf(Delivery delivery) {
    return new String(delivery.message().value(), UTF_8);
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    assertThat(now.groupsOf(now.topic("pay"))).isNotEmpty();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger"));
  }

  private String braid(String command) {
    return release.text(command + " --timeout 90s --seeds " + cluster.seeds());
  }

  private String refusal(String command) {
    return release.fail(1, command + " --timeout 90s --seeds " + cluster.seeds(), "");
  }

  /** Repeats a command only while it says that a log's leader did not answer. */
  private String settled(int status, String command) {
    Release.Ended ended =
        Wait.reading(
            () -> release.run(command + " --timeout 90s --seeds " + cluster.seeds(), ""),
            it -> assertThat(it.err()).doesNotContain(Snapshot.STALE, Snapshot.UNREPORTED));
    assertThat(ended.status()).as("braid %s: %s", command, ended).isEqualTo(status);
    assertThat(ended.err()).doesNotContain("\tat ");
    return ended.err() + ended.out();
  }

  private String ofEveryNode(Function<LocalNode, URI> page) {
    StringBuilder text = new StringBuilder();
    for (LocalNode node : cluster.processes.nodes()) {
      try (InputStream in = page.apply(node).toURL().openStream()) {
        text.append(new String(in.readAllBytes(), UTF_8));
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
    return text.toString();
  }

  private URI metrics(LocalNode node) {
    return URI.create(cluster.processes.consoleUrl(node.id()).orElseThrow()).resolve("/metrics");
  }

  private URI log(LocalNode node) {
    return node.log().toUri();
  }
}
