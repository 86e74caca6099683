package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AcksReader;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader makes of a frame of many appends. */
class BatchFrameTest {
  private static final String SECRET = "secret";
  private static final long PRODUCER = Identities.idOf(SECRET);

  private final Shop shop = Shop.byHand(3, 1);
  private final LaneInfo lane = shop.startingLanes.getFirst();
  private final SimNode leader = shop.cluster.leaderOf(lane.log());
  private final AppendsWriter frame = new AppendsWriter(lane.topic());
  private final long now = shop.admin.view().topic(Shop.TOPIC).orElseThrow().createdMillis();
  private int digest;

  @Test
  void aRunIsAnsweredWithOneRow() {
    for (int sequence = 0; sequence < 100; sequence++) {
      add(PRODUCER, sequence, 0);
    }

    assertThat(sendBy(leader)).containsExactly("saved 99");
  }

  @Test
  void aRefusalKeepsItsPlaceAmongTheAcknowledgements() {
    add(PRODUCER, 0, 0);
    add(PRODUCER, 1, 0);
    int afterOne = digest;
    add(PRODUCER, 5, 0);
    digest = afterOne;
    add(PRODUCER, 2, 0);

    assertThat(sendBy(leader)).containsExactly("saved 1", "OutOfOrder 5", "saved 2");
  }

  @Test
  void eachAppendOfARunThatFollowsAGapIsRefused() {
    for (int sequence = 3; sequence < 6; sequence++) {
      add(PRODUCER, sequence, 0);
    }

    assertThat(sendBy(leader)).containsExactly("OutOfOrder 3", "OutOfOrder 4", "OutOfOrder 5");
  }

  @Test
  void aRunThatBeginsWithCopiesHasItsRestSaved() {
    add(PRODUCER, 0, 0);
    add(PRODUCER, 1, 0);
    assertThat(sendBy(leader)).containsExactly("saved 1");

    digest = 0;
    for (int sequence = 0; sequence < 5; sequence++) {
      add(PRODUCER, sequence, 1);
    }
    assertThat(sendBy(leader)).containsExactly("saved 4");

    add(PRODUCER, 5, 1);
    assertThat(sendBy(leader)).containsExactly("saved 5");
  }

  @Test
  void aWrongDigestEndsARun() {
    add(PRODUCER, 0, 0);
    add(PRODUCER, 1, 0);
    digest++;
    add(PRODUCER, 2, 0);
    add(PRODUCER, 3, 0);

    assertThat(sendBy(leader)).containsExactly("saved 1", "OutOfOrder 2", "OutOfOrder 3");
  }

  /** Only the first append's producer is checked against the proof. */
  @ParameterizedTest(name = "relayed: {0}")
  @ValueSource(booleans = {false, true})
  void nobodySendsAsAnotherProducerBehindAnAppendOfItsOwn(boolean relayed) {
    RawClient.enforce(shop.cluster, "allow admin administer *", "allow mallory produce orders");
    SimNode via = relayed ? shop.cluster.nodes().get(leader.id() % 3) : leader;
    add(PRODUCER, 0, 0);
    add(PRODUCER + 1, 0, 0);
    assertThat(sendBy(via)).containsExactly("MALFORMED");

    digest = 0;
    add(PRODUCER, 0, 0);
    frame.finish();
    add(PRODUCER, 1, 0);
    assertThat(sendBy(via)).as("the first was not stored either").containsExactly("OutOfOrder 1");
  }

  @Test
  void oneFrameGetsFewDearRefusals() {
    shop.admin.split(lane.id(), 32);
    for (int round = 0; round < 1_000; round++) {
      add(PRODUCER, 0, round);
    }

    List<String> answers = sendBy(leader);

    assertThat(answers).hasSize(1_000).containsOnly("Sealed 0", "Busy 0");
    assertThat(answers).filteredOn("Sealed 0"::equals).hasSize(32);
  }

  private void add(long producer, long sequence, int round) {
    byte[] record =
        Records.encode(new MessageId(producer, sequence), Message.of("m", "o", new byte[1]));

    digest = Records.digest(digest, record, 0, record.length);
    frame.add(lane.id(), sequence, 0, digest, now, round, false, 0, null, record, 0, record.length);
  }

  private List<String> sendBy(SimNode via) {
    List<String> answers = new ArrayList<>();
    RawClient client = new RawClient(shop.cluster, "mallory", via).greet();
    client.onReply =
        reply -> {
          if (reply instanceof Reply.Acks acks) {
            for (AcksReader row = acks.reader(); row.next(); ) {
              answers.add("saved " + row.sequence());
            }
          } else if (reply instanceof Reply.Refused it) {
            answers.add(it.refusal().getClass().getSimpleName() + " " + it.sequence());
          } else if (reply instanceof Reply.Goodbye it) {
            answers.add(it.problem().code().name());
          }
        };
    client.send(new Request.Prove(SECRET));
    if (via == leader) {
      client.frame(frame.finish());
    } else {
      client.send(new Request.Relay(leader.id(), frame.finish()));
    }
    shop.run(0.5);
    return answers;
  }
}
