package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.HeapBudget;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What one client can make a log's nodes hold has a bound. */
class NodeMemoryTest {
  private static final String STANDBY = TopicRole.STANDBY.nameOf("pay", 1);

  /** A log has about 250 KB for watermarks. */
  private static final HeapBudget SMALL = new HeapBudget(9_000_000);

  private final Shop shop = Shop.byHand(3, 1);

  @Test
  void aMirrorsRowsAreBounded() {
    shop.admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT);
    shop.cluster.nodes().forEach(this::shrink);

    assertThat(rowsAdmitted()).isBetween(1_000, 2_000);
    assertThat(shop.admin.call(copiesFrom(1, 2)))
        .as("known sources go on")
        .isEqualTo(new Result.Written());
  }

  @Test
  void aLeaderGoesByItsSmallestFollowersHeap() {
    shop.admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT);
    SimNode leader = shop.cluster.leaderOf(standby().log());
    shrink(shop.cluster.nodes().get(leader.id() % 3));

    assertThat(shop.cluster.leaderOf(standby().log())).isSameAs(leader);
    assertThat(rowsAdmitted()).isBetween(1_000, 2_000);
    assertThat(leader.broker().report().quotas())
        .isNotEmpty()
        .allMatch(it -> it.deduplicationLimit() <= SMALL.deduplicationBytes(3));
  }

  @Test
  void callsBeyondTheBoundAreRefusedAtOnce() {
    LaneInfo lane = shop.startingLanes.getFirst();
    SimNode leader = shop.cluster.leaderOf(lane.log());
    List<Result> results = new ArrayList<>();
    RawClient client = new RawClient(shop.cluster, "flood", leader).greet();
    client.onReply =
        reply -> {
          if (reply instanceof Reply.Answer answer) {
            results.add(answer.result());
          }
        };
    shop.run(1);
    shop.cluster.nodes().stream()
        .filter(it -> it != leader)
        .forEach(
            it -> shop.world.network().partition(List.of(it.machine()), List.of(leader.machine())));
    for (int call = 0; call < 1_000; call++) {
      client.send(
          new Request.Call(
              call, new Operation.InspectLanes(lane.id(), lane.topic()), Optional.empty()));
    }
    shop.run(0.05);

    assertThat(results)
        .hasSize(1_000 - 256)
        .allMatch(it -> Result.problemOf(it).code() == Problem.Code.UNAVAILABLE);
  }

  private void shrink(SimNode node) {
    node.setHeap(SMALL);
    node.machine().kill();
    node.start();
    shop.cluster.awaitWhole();
    shop.run(20);
  }

  private int rowsAdmitted() {
    List<Result> results = new ArrayList<>();
    for (int first = 1; first < 3_000; first += 100) {
      shop.admin.start(copiesFrom(first, 1), results::add);
      shop.run(0.2);
    }
    return 100 * (int) results.stream().filter(Result.Written.class::isInstance).count();
  }

  /** Each of the hundred has another source, and no record. */
  private Operation copiesFrom(long firstSource, long to) {
    LaneInfo lane = standby();
    return new Operation.WriteStandby(
        lane.id(),
        STANDBY,
        LongStream.range(firstSource, firstSource + 100)
            .<StandbyWrite>mapToObj(
                it ->
                    new StandbyWrite.Copy(lane.id(), it, lane.range(), 0, to, List.of(), List.of()))
            .toList());
  }

  private LaneInfo standby() {
    return shop.admin.openLanes(STANDBY).getFirst();
  }
}
