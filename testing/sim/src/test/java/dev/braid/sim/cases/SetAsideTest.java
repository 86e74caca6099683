package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway's producer goes on past the records of a lane that waits, and skips none of them. */
class SetAsideTest {
  private static final String TOPIC = "payments";

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();
  private List<LaneInfo> lanes;

  @Test
  void whatIsSetAsideIsStoredOnceItsLaneHasMoved() {
    NamedCopy copy = setAsideTheEvenRows();
    admin.move(lanes.getFirst().id(), lanes.getLast().log());
    assertThatAnotherStoresTheRest(copy);
  }

  @Test
  void aLaterRowDoesNotPassItInAMergedLane() {
    NamedCopy copy = setAsideTheEvenRows();
    cluster.world().network().isolate(copy.machine);
    copy.begin(40, 60, this::row);
    admin.merge(List.of(admin.move(lanes.getFirst().id(), lanes.getLast().log()), lanes.getLast()));
    cluster.world().network().heal();
    assertThatAnotherStoresTheRest(copy);
  }

  private NamedCopy setAsideTheEvenRows() {
    admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false).withQuotaBytes(50_000));
    cluster.world().runFor(2 * SECOND);
    List<LaneInfo> halves = admin.split(admin.openLanes(TOPIC).getFirst().id(), 2);
    LaneInfo right = halves.getLast();
    boolean isApart = right.log() != halves.getFirst().log();
    lanes =
        List.of(halves.getFirst(), isApart ? right : admin.move(right.id(), right.log() % 3 + 1));
    copy("filler").send(0, 1, _ -> messageFor(lanes.getFirst(), 60_000));
    cluster.world().runFor(SECOND);

    NamedCopy copy = copy("outbox");
    copy.deadlineNanos = 60 * SECOND;
    Map<Long, Object> before = copy.begin(0, 20, this::row);
    cluster.world().runFor(SECOND);
    copy.setAside();
    Map<Long, Object> after = copy.begin(20, 40, this::row);
    cluster.world().runFor(SECOND);
    assertThat(before.keySet()).hasSize(10).allMatch(it -> it % 2 == 1);
    assertThat(after.keySet()).hasSize(10).allMatch(it -> it % 2 == 1);
    return copy;
  }

  private void assertThatAnotherStoresTheRest(NamedCopy first) {
    cluster.await("it stops", () -> first.complaint != null);
    assertThat(first.complaint).contains("set aside");
    assertThat(copy("outbox").send(0, 60, this::row)).containsOnly(STORED, DUPLICATE);
    assertThat(admin.view().lanes().stream().flatMap(lane -> admin.read(lane.id()).stream()))
        .filteredOn(it -> it.message().value().length == 1)
        .map(it -> it.id().counter())
        .containsExactlyInAnyOrderElementsOf(NamedCopy.range(0, 60));
  }

  private Message row(long number) {
    return messageFor(lanes.get((int) number % 2), 1);
  }

  private static Message messageFor(LaneInfo lane, int bytes) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> Message.of("merchant-" + i, "order", new byte[bytes]))
        .filter(it -> lane.range().contains(Position.of(it.key(), it.subKey())))
        .findFirst()
        .orElseThrow();
  }

  private NamedCopy copy(String name) {
    return new NamedCopy(cluster, "", TOPIC, name);
  }
}
