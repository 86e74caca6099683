package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients hold every connection that a node may have. */
class FullNodeTest {
  private static final int SEATS = 8;
  private static final List<String> RULES =
      List.of("allow admin administer *", "allow shop produce *");
  private static final Request INSPECT =
      new Request.Call(1, new Operation.Inspect(), Optional.empty());

  private final SimCluster cluster = SimCluster.start(3);
  private final SimNode node = cluster.nodes().getFirst();
  private final List<RawClient> crowd = new ArrayList<>();

  @ParameterizedTest(name = "with rules: {0}")
  @ValueSource(booleans = {false, true})
  void itAnswersItsOperatorAndSaysThatItIsFull(boolean hasRules) {
    fill(hasRules);
    assertThat(repliesTo("shop", new Request.Prove("secret")))
        .hasOnlyElementsOfType(Reply.Goodbye.class)
        .hasSize(1);

    // More than it has spare seats, so each must be given back.
    for (int i = 0; i < 40; i++) {
      assertThat(repliesTo("admin", INSPECT).getLast())
          .isInstanceOfSatisfying(
              Reply.Answer.class,
              it ->
                  assertThat(notices(((Result.Report) it.result()).report()))
                      .contains("refuses clients, who have 8 of its 8"));
    }
    assertThat(cluster.marks()).containsKey("access.no_seat");
    assertThat(crowd).noneMatch(it -> it.closed);

    crowd.forEach(RawClient::close);
    cluster.world().runFor(31 * SECOND);
    assertThat(repliesTo("admin", INSPECT).getLast())
        .isInstanceOfSatisfying(
            Reply.Answer.class,
            it ->
                assertThat(notices(((Result.Report) it.result()).report()))
                    .doesNotContain("refuses"));
  }

  @Test
  void aProducersCallsGetNoSpareSeatNorDoesAPrincipalThatMayNotObserve() {
    fill(true);
    Request fetch = new Request.Call(1, new Operation.FetchMap("orders", 0), Optional.empty());

    assertThat(repliesTo("admin", fetch)).singleElement().isInstanceOf(Reply.Goodbye.class);
    assertThat(repliesTo("shop", INSPECT)).singleElement().isInstanceOf(Reply.Goodbye.class);
  }

  /** As a command of a later format does. */
  @Test
  void thoseThatAwaitTheirWelcomeGetFewSeatsBrieflyAndOnlyForOperatorsCalls() {
    fill(false);
    List<RawClient> waiting = new ArrayList<>();
    while (waiting.size() < 30) {
      waiting.add(new RawClient(cluster, "anyone", node).greet());
    }
    cluster.world().runFor(SECOND);
    List<RawClient> seated = waiting.stream().filter(it -> !it.closed).toList();
    assertThat(seated).hasSize(16);

    seated.get(0).send(new Request.Prove("secret"));
    seated.get(1).send(INSPECT);
    cluster.world().runFor(SECOND);
    assertThat(seated).filteredOn(it -> it.closed).containsExactly(seated.get(0));

    cluster.world().runFor(10 * SECOND);
    assertThat(seated).allMatch(it -> it.closed);
  }

  private void fill(boolean hasRules) {
    if (hasRules) {
      RawClient.enforce(cluster, RULES.toArray(String[]::new));
    }
    node.broker().enforce(hasRules ? Rules.parse(RULES) : null, SEATS);
    while (crowd.size() < SEATS) {
      crowd.add(new RawClient(cluster, "shop", node).greet());
    }
    cluster.world().runFor(SECOND);
  }

  private List<Reply> repliesTo(String principal, Request first) {
    List<Reply> replies = new ArrayList<>();
    RawClient client = new RawClient(cluster, principal, node);
    client.onReply = replies::add;
    client.greet().send(first);
    cluster.world().runFor(SECOND / 4);
    client.close();
    return replies;
  }

  private static String notices(NodeReport report) {
    return report.notices().toString();
  }
}
