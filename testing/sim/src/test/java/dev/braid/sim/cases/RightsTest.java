package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rights and quotas hold by whichever way a request comes. */
class RightsTest {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  private final SimCluster cluster = SimCluster.start(3);

  @Test
  void aRelayWithOldRulesAdmitsNobodyToAnothersLog() {
    cluster.world().runFor(10 * Clock.SECOND);
    cluster.admin().createTopic("pay", 3, BY_HAND);
    RawClient.enforce(cluster, "allow admin administer *", "allow shop produce pay");
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producerOf("shop", "pay")).limit(9).toList();
    LaneInfo lane = cluster.admin().laneOf("pay", "key", "");
    SimNode leader = cluster.leaderOf(lane.log());
    leader
        .broker()
        .enforce(Rules.parse(List.of("allow admin administer *", "allow shop observe pay")), 100);

    List<Sent> sends = producers.stream().map(it -> it.send("key", "")).toList();
    cluster.world().runFor(3 * Clock.SECOND);

    assertThat(sends).noneMatch(Sent::isSaved);
  }

  @Test
  void onlyThoseWhoMayConsumeSeeTheTextOfAnError() {
    cluster.admin().createTopic("pay", 1, BY_HAND);
    new Crew(cluster, cluster.group("pay", "ledger")).hire(1, Clock.MILLISECOND).throwOn(_ -> true);
    cluster.producer("pay").send("key", "");
    cluster.world().runFor(15 * Clock.SECOND);
    SimNode leader = cluster.leaderOf(cluster.admin().laneOf("pay", "key", "").log());
    RawClient.enforce(
        cluster,
        "allow watcher observe *",
        "allow reader observe *",
        "allow reader consume pay group *");

    assertThat(errorsSeenBy("reader", leader))
        .singleElement()
        .asString()
        .doesNotContain("withheld");
    assertThat(errorsSeenBy("watcher", leader))
        .singleElement()
        .asString()
        .matches("[\\w.$]+: \\(text withheld\\)");
  }

  private List<String> errorsSeenBy(String principal, SimNode node) {
    List<String> errors = new ArrayList<>();
    RawClient client = new RawClient(cluster, principal, node);
    client.onReply =
        reply -> {
          if (reply instanceof Reply.Answer answer
              && answer.result() instanceof Result.Report(NodeReport report)) {
            report
                .lanes()
                .getFirst()
                .cursors()
                .getFirst()
                .stuck()
                .forEach(it -> errors.add(it.failure().error()));
          }
        };
    client.greet().send(new Request.Call(1, new Operation.Inspect(), Optional.empty()));
    cluster.world().runFor(100 * Clock.MILLISECOND);
    return errors;
  }

  @Test
  void aStandbysQuotaHoldsWhicheverLaneTheCallNames() {
    String standby = TopicRole.STANDBY.nameOf("pay", 1);
    RawClient.enforce(cluster, "allow admin administer *", "quota admin stored-bytes 10000");
    cluster.admin().createTopic(standby, 1, BY_HAND);
    LaneInfo lane = cluster.admin().openLanes(standby).getFirst();
    cluster.world().runFor(2 * Clock.SECOND); // Until its log has the topic.
    List<Result> results = new ArrayList<>();
    for (long offset = 0; offset < 2; offset++) {
      byte[] record =
          Records.encode(new MessageId(1, offset), Message.of("key", "", new byte[20_000]));
      var copy =
          new StandbyWrite.Copy(
              lane.id(),
              1,
              lane.range(),
              offset,
              offset + 1,
              List.of(offset),
              List.of(ByteSlice.of(record)));
      cluster
          .admin()
          .start(
              new Operation.WriteStandby(Ids.of(0, lane.log()), standby, List.of(copy)),
              results::add);
      cluster.world().runFor(5 * Clock.SECOND);
    }

    assertThat(results).containsOnlyOnce(new Result.Written());
  }

  /** Its promotion would leave it with the name of a standby of pay. */
  @Test
  void noChangeOfRoleTakesATopicOutOfItsRule() {
    RawClient.enforce(cluster, "allow admin administer *", "allow team administer pay.*");
    String name = "pay.standby-00000001.standby-00000002";
    cluster.admin().createTopic(name, 1, BY_HAND);
    int id = cluster.admin().openLanes(name).getFirst().topic();
    List<Reply> replies = new ArrayList<>();
    RawClient team = new RawClient(cluster, "team", cluster.leaderOf(Ids.CONTROLLER_LOG));
    team.onReply = replies::add;

    team.greet().send(new Request.Call(1, new Operation.SetRole(name, id, TopicRole.PRIMARY, 0)));
    cluster.world().runFor(Clock.SECOND);

    assertThat(replies.getLast())
        .asString()
        .contains("may not administer topic pay.standby-00000001");
  }

  /** The leader hears nothing more once it has the command, and the caller does not retry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandIsAuditedThoughItsLeaderIsDeposed(boolean isOnALane) {
    cluster.admin().createTopic("pay", 1, BY_HAND);
    LaneInfo lane = cluster.admin().openLanes("pay").getFirst();
    cluster.world().runFor(10 * Clock.SECOND);
    RawClient.enforce(cluster, "allow admin administer *", "allow team administer pay");
    List<String> lines = new ArrayList<>();
    cluster.world().watch((_, line) -> lines.add(line));
    SimNode leader = cluster.leaderOf(isOnALane ? lane.log() : Ids.CONTROLLER_LOG);
    Operation command =
        isOnALane ? new Operation.SplitLane(lane.id(), 2) : new Operation.DeleteTopic("pay");
    Runnable deafen =
        () ->
            cluster
                .nodes()
                .forEach(it -> cluster.world().network().cut(it.machine(), leader.machine()));
    if (isOnALane) {
      cluster.aim().atLogLine("sealing", _ -> deafen.run());
    } else {
      cluster
          .aim()
          .atRequest(Request.Call.class, it -> it.ticket().isPresent())
          .then(_ -> deafen.run());
    }
    RawClient team = new RawClient(cluster, "team", leader);
    team.onReply =
        reply -> {
          if (reply instanceof Reply.Answer answer
              && answer.result() instanceof Result.Issued issued) {
            team.send(new Request.Call(2, command, Optional.of(issued.ticket())));
          }
        };

    team.greet().send(new Request.Call(1, command));
    cluster.world().runFor(15 * Clock.SECOND);
    cluster.world().network().heal();
    cluster.awaitWhole();

    assertThat(cluster.admin().view().openLanes(lane.topic()))
        .map(LaneInfo::id)
        .doesNotContain(lane.id());
    assertThat(lines)
        .anyMatch(it -> it.startsWith("AUDIT: team") && it.endsWith("may have done " + command));
  }

  @Test
  void aSplitTakesTheRoomOfTheTopicsOwner() {
    RawClient.enforce(
        cluster, "allow admin administer *", "quota admin lanes 4", "allow other administer pay");
    cluster.admin().createTopic("pay", 1, BY_HAND);
    LaneInfo lane = cluster.admin().openLanes("pay").getFirst();
    cluster.world().runFor(10 * Clock.SECOND);
    List<Reply> replies = new ArrayList<>();
    RawClient other = new RawClient(cluster, "other", cluster.leaderOf(lane.log()));
    Operation split = new Operation.SplitLane(lane.id(), 8);
    other.onReply =
        reply -> {
          replies.add(reply);
          if (reply instanceof Reply.Answer answer
              && answer.result() instanceof Result.Issued issued) {
            other.send(new Request.Call(2, split, Optional.of(issued.ticket())));
          }
        };

    other.greet().send(new Request.Call(1, split, Optional.empty()));
    cluster.world().runFor(2 * Clock.SECOND);

    assertThat(replies.getLast()).asString().contains("admin has a quota of 4 lanes");
  }

  @Test
  void deadLettersStopAtTwiceTheirOwnersQuota() {
    cluster.admin().createTopic("pay", 1, BY_HAND);
    new Crew(cluster, cluster.group("pay", "ledger"))
        .hire(2, Clock.MILLISECOND)
        .rejectOn(it -> it.message().key().equals("bad"));
    cluster
        .admin()
        .call(new Operation.SetDeadLetters("pay", "ledger", "dead", 2), Result.Done.class);
    LaneInfo lane = cluster.admin().openLanes("pay").getFirst();
    SimProducer producer = cluster.producer("pay");
    producer.send("good", "", 30_000);
    cluster.world().runFor(10 * Clock.SECOND);
    // The connections that are open already stay anonymous, and so have no quota themselves.
    RawClient.enforce(cluster, "allow team administer *", "quota team stored-bytes 10000");
    cluster.world().runFor(5 * Clock.SECOND);
    producer.send("bad", "");
    assertThat(lettersSoonIn(lane)).isZero();

    RawClient.enforce(cluster, "allow team administer *", "quota team stored-bytes 20000");
    assertThat(lettersSoonIn(lane)).isOne();
  }

  private long lettersSoonIn(LaneInfo lane) {
    cluster.world().runFor(10 * Clock.SECOND);
    return cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .flatMap(it -> it.cursors().stream())
        .flatMap(it -> it.parked().stream())
        .findAny()
        .orElseThrow()
        .letters();
  }
}
