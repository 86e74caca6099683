package dev.braid.sim.cases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Outputs;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * A group that forwards a shop's messages, and the check of what is stored. No two calls for one
 * message make the same outputs: they differ in number, in their keys and in their topics.
 */
final class Fraud {
  static final String VERDICTS = "verdicts";
  static final String ALERTS = "alerts";
  static final List<String> TOPICS = List.of(VERDICTS, ALERTS);

  /** What one call forwarded for one message. */
  private record Call(Delivery input, int outputs, boolean threw, int pass) {}

  final SimGroup group;
  final List<SimWorker> workers = new ArrayList<>();
  Predicate<Delivery> rejects = _ -> false;
  ToLongFunction<Delivery> delays = _ -> 0;
  int valueBytes = 16;
  String principal = "";

  /** How many times the group has been sought back. */
  int pass;

  private final Shop shop;
  private final List<Call> calls = new ArrayList<>();

  Fraud(Shop shop, GroupSettings settings, TopicSettings ofOutputs) {
    this.shop = shop;
    TOPICS.forEach(it -> shop.admin.createTopic(it, 2, ofOutputs));
    this.group = shop.cluster.group(Shop.TOPIC, "fraud", settings);
  }

  Fraud(Shop shop) {
    this(shop, GroupSettings.DEFAULT, TopicSettings.DEFAULT.withSplitting(false));
  }

  Fraud hire(int count, HandlerLimits limits, long costNanos) {
    for (int i = 0; i < count; i++) {
      workers.add(
          shop.cluster
              .worker(principal, group, limits, TOPICS)
              .costing(costNanos)
              .delaying(it -> delays.applyAsLong(it))
              .accepting(it -> !rejects.test(it))
              .throwing(_ -> new PoisonMessageException("rejected"))
              .forwarding(this::handle));
    }
    return this;
  }

  Fraud hire(int count) {
    return hire(count, SimWorker.ONE_AT_A_TIME, 100_000);
  }

  private void handle(Delivery input, Outputs outputs) {
    int call = calls.size();
    calls.add(new Call(input, isSilent(input.id()) ? 0 : 1 + call % 3, rejects.test(input), pass));
    for (int i = 0; i < calls.getLast().outputs; i++) {
      String key = input.message().key() + (call % 5 == 0 ? "/review" : "");
      byte[] value = Arrays.copyOf((call + " " + i + " ").getBytes(UTF_8), valueBytes);
      outputs.forward(
          (call + i) % 4 == 0 ? ALERTS : VERDICTS,
          Message.of(key, input.message().subKey(), value));
    }
  }

  /** Progress alone takes the group past these. */
  private static boolean isSilent(MessageId id) {
    return id.counter() % 7 == 3;
  }

  int calls() {
    return calls.size();
  }

  /** As the leaders report it, so it counts the outputs that are not stored. */
  long lag() {
    return shop.cluster.nodes().stream()
        .filter(SimNode::isRunning)
        .flatMap(it -> it.broker().report().lanes().stream())
        .flatMap(it -> it.cursors().stream())
        .mapToLong(NodeReport.OfCursor::lagMessages)
        .sum();
  }

  List<String> problems() {
    return shop.cluster.nodes().stream()
        .filter(SimNode::isRunning)
        .flatMap(it -> it.broker().report().notices().stream())
        .filter(it -> it.isProblem() && it.text().startsWith("outputs"))
        .map(NodeReport.Notice::text)
        .toList();
  }

  /** Moves all lanes to a log that outlives a majority of the controller, and returns that. */
  List<SimNode> keepApartFromTheController() {
    ClusterView view = shop.admin.view();
    List<Integer> two = nodesOf(view.logs().getFirst()).subList(0, 2);
    int apart =
        view.logs().stream()
            .filter(it -> Collections.disjoint(nodesOf(it), two))
            .findFirst()
            .orElseThrow()
            .id();
    view.lanes().stream()
        .filter(it -> it.log() != apart)
        .forEach(it -> shop.admin.move(it.id(), apart));
    return two.stream().map(it -> shop.cluster.nodes().get(it - 1)).toList();
  }

  private static List<Integer> nodesOf(LogInfo log) {
    return log.voters().stream().map(ReplicaId::node).toList();
  }

  /** Closes the shop, and checks that each message has the outputs of exactly one call. */
  void close() {
    drain();
    check(_ -> 1);
  }

  void drain() {
    shop.close();
    shop.cluster.awaitWhole();
    shop.cluster.await("the group has no lag", () -> lag() == 0);
  }

  /** Each message has all the outputs of so many calls, and each sub-key's are in order. */
  void check(ToIntFunction<Sent> expectedCalls) {
    Map<MessageId, Integer> ranks = new HashMap<>();
    shop.cluster.history().sends().forEach(it -> ranks.put(it.id(), ranks.size()));
    Map<Integer, Set<Integer>> stored = new HashMap<>();
    Map<String, Long> latest = new HashMap<>();
    Set<MessageId> ids = new HashSet<>();
    for (String topic : TOPICS) {
      for (Delivery output : read(topic)) {
        String[] words = new String(output.message().value(), UTF_8).split(" ");
        int call = Integer.parseInt(words[0]);
        int index = Integer.parseInt(words[1]);
        Call made = calls.get(call);
        long rank = ((long) made.pass << 40) + 4L * ranks.get(made.input.id()) + index;
        String subKey = topic + " " + output.message().key() + " " + output.message().subKey();
        assertThat(made.threw).as("%s threw", made).isFalse();
        assertThat(ids.add(output.id())).as("%s has an ID of its own", output).isTrue();
        assertThat(stored.computeIfAbsent(call, _ -> new HashSet<>()).add(index)).isTrue();
        assertThat(rank)
            .as("the order of %s", subKey)
            .isGreaterThan(latest.getOrDefault(subKey, -1L));
        latest.put(subKey, rank);
      }
    }
    Map<MessageId, Integer> counted = new HashMap<>();
    stored.forEach(
        (call, indexes) -> {
          assertThat(indexes).as("all of %s", calls.get(call)).hasSize(calls.get(call).outputs);
          counted.merge(calls.get(call).input.id(), 1, Integer::sum);
        });
    for (Sent sent : shop.cluster.history().sends()) {
      assertThat(counted.getOrDefault(sent.id(), 0))
          .as("calls whose outputs are stored, of %s", sent)
          .isEqualTo(isSilent(sent.id()) ? 0 : expectedCalls.applyAsInt(sent));
    }
    assertThat(stored).isNotEmpty();
  }

  /** Parents first. */
  List<Delivery> read(String topic) {
    ClusterView view = shop.admin.view();
    int id = view.topic(topic).orElseThrow().id();
    return view.lanes().stream()
        .filter(it -> it.topic() == id)
        .sorted(LaneInfo.PARENTS_FIRST)
        .flatMap(it -> shop.admin.read(it.id()).stream())
        .toList();
  }
}
