package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.port.MemoryBudget;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fuzzes running nodes with sequences and floods of well-formed requests from one principal. An
 * {@link Attack} fails the test if a node stops, if a node holds more than its memory budget, or if
 * another tenant waits.
 *
 * <p>For a longer hunt, set {@code braid.slow}, and {@code fuzz.from} and {@code fuzz.seeds}. To
 * replay only some known attacks, list them in {@code fuzz.known}.
 */
@Execution(ExecutionMode.SAME_THREAD)
class TenantFuzzIT {
  /** Promise 5. The quick test asserts only progress, since it may run on a busy machine. */
  private static final Duration PROMISED = Duration.ofSeconds(5);

  private static final Duration ATTACK = Duration.ofSeconds(Long.getLong("fuzz.seconds", 15));
  private static final Duration QUICK_ATTACK = Duration.ofSeconds(2);
  private static final int QUICK_CONNECTIONS = 60;
  private static final MemoryBudget BUDGET = new MemoryBudget(MemoryBudget.DEFAULT_BYTES);
  private static final Pattern LIVE_BYTES = Pattern.compile("Total +\\d+ +(\\d+)");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private HonestTenant honest;
  private HostileTenant hostile;

  @Test
  void anotherTenantMakesProgressThroughShortAttacks() throws Exception {
    Stream<Attack> known =
        Stream.of(
                KnownAttack.HUGE_COSTS,
                KnownAttack.FUTURE_STAMPS,
                KnownAttack.UNREAD_REFUSALS,
                KnownAttack.JUNK_THROUGH_RELAYS)
            .map(it -> it.attack);
    Stream<Attack> drawn = LongStream.range(0, 4).mapToObj(seed -> Attack.draw(new Random(seed)));
    run(
        Stream.concat(known, drawn).map(it -> it.smaller(QUICK_CONNECTIONS)).toList(),
        QUICK_ATTACK,
        Wait.LIMIT);
  }

  static Stream<KnownAttack> known() {
    String names = System.getProperty("fuzz.known");
    return names == null
        ? Stream.of(KnownAttack.values())
        : Stream.of(names.split(",", -1)).map(KnownAttack::valueOf);
  }

  @Tag("slow")
  @ParameterizedTest
  @MethodSource("known")
  void aKnownAttackHarmsNobodyElse(KnownAttack known) throws Exception {
    run(List.of(known.attack), ATTACK, PROMISED);
  }

  static LongStream seeds() {
    long from = Long.getLong("fuzz.from", 0);
    return LongStream.range(from, from + Long.getLong("fuzz.seeds", 10));
  }

  @Tag("slow")
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void aRandomAttackHarmsNobodyElse(long seed) throws Exception {
    run(List.of(Attack.draw(new Random(seed * 0x9E3779B97F4A7C15L))), ATTACK, PROMISED);
  }

  private void run(List<Attack> attacks, Duration each, Duration longestWait) throws Exception {
    Authority authority = cluster.startSecure(3, Map.of());
    Path credentials = HostileTenant.enrol(authority);
    try (var payments = new HonestTenant(cluster.braid);
        var mallory =
            new HostileTenant(
                cluster.processes.seeds(),
                credentials,
                cluster.admin.cluster().topic(HonestTenant.TOPIC).orElseThrow())) {
      honest = payments;
      hostile = mallory;
      Wait.millis(3_000); // The nodes reread their rules.
      honest.longestWait(Wait.LIMIT);
      for (Attack attack : attacks) {
        endure(attack, each, longestWait);
      }
    }
  }

  private void endure(Attack attack, Duration duration, Duration limit) throws IOException {
    String created = hostile.begin(attack, new Random(attack.connections()));
    long held = 0;
    for (long end = System.nanoTime() + duration.toNanos(); System.nanoTime() - end < 0; ) {
      Wait.millis(500);
      assertThat(stopped()).as("nodes stopped by %s", attack).isEmpty();
      held = Math.max(held, mostCharged());
    }
    Duration waited = honest.longestWait(limit);
    assertThat(stopped()).as("nodes stopped by %s", attack).isEmpty();
    assertThat(waited).as("a payment's longest wait, beside %s", attack).isLessThan(limit);
    assertThat(held).as("bytes charged, beside %s", attack).isLessThan(BUDGET.bufferBytes());
    assertThat(hostile.appendsSavedWrongly()).as("saved, of %s", attack).isZero();
    honest.createAndDeleteAGroup();

    long live = mostLiveHeap();
    assertThat(live).as("live heap, beside %s", attack).isLessThan(MemoryBudget.DEFAULT_BYTES);
    long sent = hostile.end();
    honest.longestWait(Wait.LIMIT); // Measuring the heap has paused the nodes.
    System.out.printf(
        "waited %d ms, charged %d MB, live %d MB, sent %d MB, with %s: %s%n",
        waited.toMillis(), held >> 20, live >> 20, sent >> 20, created, attack);
  }

  private List<Integer> stopped() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }

  /** By the nodes' own accounts, which include the replies that are off the heap. */
  private long mostCharged() {
    return cluster.admin.inspect(cluster.admin.cachedCluster()).stream()
        .mapToLong(
            report ->
                report.usage().stream()
                    .filter(usage -> usage.resource() == Resource.MEMORY_BYTES)
                    .mapToLong(NodeReport.OfUsage::used)
                    .sum())
        .max()
        .orElse(0);
  }

  /** Measured from outside, after a full collection, so it includes what nothing has charged. */
  private long mostLiveHeap() throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    long most = 0;
    for (LocalNode node : cluster.processes.nodes()) {
      assertThat(node.process()).as("the process of node %d", node.id()).isPresent();
      String pid = Long.toString(node.process().orElseThrow().pid());
      Process histogram = new ProcessBuilder(jcmd, pid, "GC.class_histogram").start();
      Matcher total =
          LIVE_BYTES.matcher(new String(histogram.getInputStream().readAllBytes(), UTF_8));
      assertThat(total.find()).as("node %d answers jcmd", node.id()).isTrue();
      most = Math.max(most, Long.parseLong(total.group(1)));
    }
    return most;
  }
}
