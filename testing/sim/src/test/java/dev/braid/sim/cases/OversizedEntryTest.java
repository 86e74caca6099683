package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A principal that may only consume one topic tries to make a log commit an entry of 22 MB or more,
 * and then the replicas restart together. Another topic's messages must survive.
 *
 * <p>The group has a dead-letter topic, and is behind on the parents of a wide merge. Its worker
 * reports false failures, and so parks 100 sub-keys of 7 KB in each parent. The child would inherit
 * them all in one {@code Command.Release}.
 */
class OversizedEntryTest {
  private static final String SECRET = "secret";
  private static final int PARKED = 100;
  private static final String PADDING = "\u20ac".repeat(1_018);

  /** Keeps the worker within its allowance of requests. */
  private static final long PACE_NANOS = 15 * MILLISECOND;

  /** A lone worker is believed only after 15 s. */
  private static final long ALONE_SECONDS = 16;

  private final Shop shop = new Shop(3, 1);
  private final List<Sent> payments = new ArrayList<>();
  private SimProducer checkout;
  private LaneInfo merged;
  private boolean parksRealOrders;
  private final List<SubKey> orders = new ArrayList<>();

  /** The control: the same, but the entry is of 11 MB. */
  @Test
  void whatSixteenParentsPassOnSurvivesARestart() {
    assertPaymentsSurviveARestart(16);
  }

  @Test
  void whatThirtyTwoParentsPassOnSurvivesARestart() {
    assertPaymentsSurviveARestart(32);
  }

  /** An entry of 35 MB is over {@code Limits.FRAME_BYTES} too, so it takes no restart. */
  @Test
  void whatFiftyParentsPassOnStopsNoLog() {
    parkInParentsOfAMerge(50);
    pay();
    shop.run(20);

    assertThat(payments.stream().filter(Sent::isSaved).count())
        .as("another topic's payments that are saved after 20 s; the replicas are %s", replicas())
        .isEqualTo(payments.size());
  }

  /** These are the fewest parents that can pass on over 12 MiB. */
  @Test
  @Tag("slow")
  void theGroupGoesOnToTheChildOfEighteen() {
    parkInParentsOfAMerge(18);
    shop.run(10);

    assertThat(shop.cursorOf(merged).waitingFor()).isEmpty();
    assertThat(shop.cursorOf(merged).parked()).hasSize(18 * PARKED);
  }

  /** And these the fewest that can without their errors. */
  @Test
  @Tag("slow")
  @KnownBug(value = "parked-too-much", failure = "Error: Expecting empty but was")
  void theGroupGoesOnToTheChildOfTwentyOne() {
    parkInParentsOfAMerge(21);
    shop.run(10);

    assertThat(shop.cursorOf(merged).waitingFor()).isEmpty();
  }

  /** Each parent has a real dead letter, whose order goes on in the child. */
  @Test
  @Tag("slow")
  void releasesLeadOutOfTwentyTwoWithNoGap() {
    parksRealOrders = true;
    parkInParentsOfAMerge(22);
    shop.run(10);
    assertThat(shop.cursorOf(merged).waitingFor()).hasSize(2);
    orders.forEach(it -> shop.producers.getFirst().send(it.key(), it.subKey()));
    List<Delivery> got = new ArrayList<>();
    SimWorker worker =
        shop.cluster.worker(shop.cluster.expectGroup(Shop.TOPIC, "g", GroupSettings.DEFAULT));
    worker.observedBy(got::add);
    shop.run(5);
    assertThat(got).isEmpty();

    for (int left = 1; left >= 0; left--) {
      releaseInTheChild(PARKED);
      if (left == 1) {
        SimNode leader = shop.cluster.leaderOf(merged.log());
        leader.machine().kill();
        leader.start();
        shop.run(10);
      }
      shop.run(5);
      assertThat(shop.cursorOf(merged).waitingFor()).hasSize(left);
    }
    releaseInTheChild(0);
    shop.run(5);

    assertThat(orders).hasSize(22);
    for (SubKey order : orders) {
      List<MessageId> sent =
          shop.cluster.history().sends().stream()
              .filter(it -> SubKey.of(it.message()).equals(order))
              .map(Sent::id)
              .toList();
      assertThat(got)
          .filteredOn(it -> SubKey.of(it.message()).equals(order))
          .map(Delivery::id)
          .hasSize(2)
          .isEqualTo(sent);
    }
  }

  /** The group is at the end of such a child from the start, but has not finished it. */
  @Test
  @Tag("slow")
  void releasesLeadOutOfAChildThatIsSealedEmpty() {
    parksRealOrders = true;
    parkInParentsOfAMerge(21);
    shop.run(10);
    assertThat(shop.cursorOf(merged).waitingFor()).hasSize(1);
    shop.admin.split(merged.id(), 2);
    Sent later = shop.producers.getFirst().send("merchant", "later");
    List<Delivery> got = new ArrayList<>();
    shop.cluster
        .worker(shop.cluster.expectGroup(Shop.TOPIC, "g", GroupSettings.DEFAULT))
        .observedBy(got::add);
    shop.run(5);
    assertThat(got).isEmpty();

    var cursor = shop.cursorOf(merged);
    for (int i = 0; i < PARKED && !shop.cursorOf(merged).waitingFor().isEmpty(); i++) {
      long parked = cursor.parked().get(i).id();
      shop.admin.call(
          new Operation.ReleaseSubKey(merged.id(), cursor.group(), parked, 0), Result.Done.class);
      shop.run(0.5);
    }
    shop.run(10);

    assertThat(got).map(Delivery::id).contains(later.id());
  }

  /** The real orders that it lists, and so many others. */
  private void releaseInTheChild(int others) {
    var cursor = shop.cursorOf(merged);
    for (ParkedSubKey it : cursor.parked()) {
      if (it.state() == ParkedSubKey.State.PARKED
          && (orders.contains(it.subKey()) || others-- > 0)) {
        shop.admin.call(
            new Operation.ReleaseSubKey(merged.id(), cursor.group(), it.id(), 0),
            Result.Done.class);
      }
    }
  }

  private static String longKeyIn(Range range) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> PADDING + i)
        .filter(it -> range.contains(Position.of(it, "")))
        .findFirst()
        .orElseThrow();
  }

  private void assertPaymentsSurviveARestart(int parents) {
    parkInParentsOfAMerge(parents);
    pay();
    assertThat(payments).allMatch(Sent::isSaved);

    shop.cluster.nodes().forEach(node -> node.machine().kill());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.run(15);

    int stored =
        shop.admin.openLanes("payments").stream()
            .mapToInt(lane -> shop.admin.read(lane.id()).size())
            .sum();
    assertThat(stored)
        .as("another topic's acknowledged payments; the replicas are %s", replicas())
        .isEqualTo(payments.size());
  }

  private List<String> replicas() {
    return shop.cluster.nodes().stream()
        .flatMap(node -> node.broker().report().replicas().stream())
        .filter(it -> it.log() == merged.log())
        .map(it -> it.role() + " with " + it.storedBytes() + " bytes: " + it.detail())
        .toList();
  }

  private void pay() {
    for (int i = 0; i < 300; i++) {
      payments.add(checkout.send("merchant" + i, "order"));
      shop.run(0.002);
    }
    shop.run(1);
  }

  private void parkInParentsOfAMerge(int parents) {
    shop.admin.createTopic("payments", 3, TopicSettings.DEFAULT);
    checkout = shop.cluster.producer("payments");
    shop.admin.call(
        new Operation.EnsureGroup(Shop.TOPIC, "g", GroupSettings.DEFAULT), Result.Done.class);
    shop.admin.call(new Operation.SetDeadLetters(Shop.TOPIC, "g", "dead", 5), Result.Done.class);

    // A sale splits the lane while the group is stopped. Its lanes merge back by themselves.
    List<LaneInfo> lanes =
        parents <= 32
            ? shop.admin.split(shop.startingLanes.getFirst().id(), parents)
            : shop.admin.split(shop.startingLanes.getFirst().id(), 2).stream()
                .flatMap(half -> shop.admin.split(half.id(), parents / 2).stream())
                .toList();
    for (LaneInfo lane : lanes) {
      if (parksRealOrders) {
        orders.add(new SubKey(Shop.keysIn(lane.range(), 1).getFirst(), "order"));
        shop.producers.getFirst().send(orders.getLast().key(), orders.getLast().subKey());
      } else {
        shop.merchants(Shop.keysIn(lane.range(), 1)).burst(1);
      }
    }
    shop.run(60);
    assertThat(shop.openLanes()).hasSize(1);
    merged = shop.openLanes().getFirst();

    if (!parksRealOrders) {
      RawClient.enforce(
          shop.cluster,
          "allow admin administer *",
          "allow admin consume * group *",
          "allow mallory consume orders group g");
    }
    Set<Long> ids = lanes.stream().map(LaneInfo::id).collect(Collectors.toSet());
    shop.cluster.nodes().forEach(node -> new Liar(node, ids).report(1));
    shop.run(ALONE_SECONDS + 5);
  }

  /** A worker that says that 100 sub-keys have failed in each of these lanes, and then goes on. */
  private final class Liar {
    private final long believedAt = shop.world.now() + ALONE_SECONDS * 1_000 * MILLISECOND;
    private final RawClient client;
    private final Set<Long> lanes;
    private final Map<Long, Reply.Assign> slices = new HashMap<>();
    private final Map<Range, String> keys = new HashMap<>();

    Liar(SimNode node, Set<Long> lanes) {
      this.lanes = lanes;
      client = new RawClient(shop.cluster, "mallory", node).greet();
      client.send(new Request.Prove(SECRET));
      client.onReply = this::onReply;
    }

    void report(long stamp) {
      long id = Identities.idOf(SECRET);
      int topic = merged.topic();
      client.send(
          new Request.Status(
              topic, "g", id, "w", stamp, true, HandlerHealth.SUCCEEDING, 0, 0, 0, 0, 0, 1 << 20));
      if (stamp < 5 * ALONE_SECONDS + 20) {
        shop.world.after(200 * MILLISECOND, () -> report(stamp + 1));
      }
    }

    private void onReply(Reply reply) {
      if (reply instanceof Reply.Assign assign) {
        slices.put(assign.grant(), assign);
        if (lanes.contains(assign.lane()) && assign.parked().size() < PARKED) {
          Request failed = new Request.Failed(assign.grant(), falseFailureIn(assign));
          long wait = Math.max(PACE_NANOS, believedAt - shop.world.now());
          shop.world.after(wait, () -> client.send(failed));
        } else if (lanes.contains(assign.lane())) {
          client.send(new Request.Progress(assign.grant(), 1, 1, 1));
        }
      } else if (reply instanceof Reply.Revoke(long grant) && slices.containsKey(grant)) {
        client.send(new Request.Return(grant, slices.remove(grant).offset()));
      }
    }

    /** Each string is within its limit in characters, and takes three bytes for each. */
    private Failure falseFailureIn(Reply.Assign slice) {
      String key = keys.computeIfAbsent(slice.range(), OversizedEntryTest::longKeyIn);
      SubKey subKey =
          orders.stream()
              .filter(it -> slice.parked().isEmpty() && slice.range().contains(it.position()))
              .findAny()
              .orElse(new SubKey(key, PADDING + slice.parked().size()));
      return new Failure(slice.offset(), new MessageId(1, 1), subKey, 9, 9, PADDING);
    }
  }
}
