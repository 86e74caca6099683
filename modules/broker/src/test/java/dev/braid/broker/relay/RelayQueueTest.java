package dev.braid.broker.relay;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage.Relayed.FromClient;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RelayQueueTest {
  private static final int CROWD = 1_000;

  private final RelayQueue queue = new RelayQueue();
  private long sent;

  @Test
  void anotherKeyOvertakesAFlood() {
    flood();
    FromClient mate = add(CROWD, "mate");

    assertThat(drain().indexOf(mate)).isLessThan(100);
  }

  @Test
  void itTakesItsClientsEarlierRequestAlong() {
    flood();
    FromClient earlier = add(CROWD, "hot");
    FromClient mate = add(CROWD, "mate");

    assertThat(drain().subList(0, 100)).containsSubsequence(earlier, mate);
  }

  @Test
  void theFloodStillHasATurnInFour() {
    flood();
    for (int i = 0; i < CROWD; i++) {
      add(CROWD + i, "merchant-" + i);
    }

    assertThat(drain().subList(200, 600)).filteredOn(it -> it.client() < CROWD).hasSize(100);
  }

  @Test
  void aBacklogOfManyKeysKeepsItsOrder() {
    List<FromClient> added = new ArrayList<>();
    for (int i = 0; i < CROWD; i++) {
      added.add(add(i, "merchant-" + i % 3));
    }

    assertThat(drain()).isEqualTo(added);
  }

  @Test
  void aMalformedRequestIsPassedOn() {
    flood();
    FromClient garbage = new FromClient(1, Format.CURRENT, ByteSlice.of(new byte[] {56, 9}), 0, "");
    queue.add(garbage, 0);

    assertThat(drain()).contains(garbage);
  }

  @Test
  void eachClientsRequestsLeaveOnceAndInOrder() {
    Random random = new Random(1);
    List<FromClient> added = new ArrayList<>();
    List<FromClient> removed = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      if (queue.isEmpty() || random.nextInt(100) < (i / 2_000 % 2 == 0 ? 70 : 30)) {
        added.add(add(random.nextInt(200), random.nextInt(10) == 0 ? "mate" : "hot"));
      } else {
        removed.add(queue.remove());
      }
    }
    removed.addAll(drain());

    assertThat(removed).isNotEqualTo(added);
    assertThat(removed.stream().collect(groupingBy(FromClient::client)))
        .isEqualTo(added.stream().collect(groupingBy(FromClient::client)));
    assertThat(queue.weight()).isZero();
  }

  @Test
  void aLongQueueRefusesTheYoungestSendsFirst() {
    add(1, "first");

    assertThat(queue.admits(request(2, "young", 0), 900 * MILLISECOND)).isTrue();
    assertThat(queue.admits(request(2, "young", 500), 1_200 * MILLISECOND)).isFalse();
    assertThat(queue.admits(request(2, "old", 2_000), 1_200 * MILLISECOND)).isTrue();
    assertThat(queue.admits(request(2, "old", Integer.MAX_VALUE), 1_500 * MILLISECOND)).isFalse();
  }

  @Test
  void aFloodsWaitTurnsNoOtherKeyAway() {
    flood();
    long now = 1_200 * MILLISECOND;
    queue.add(request(CROWD, "mate", 0), now);
    while (queue.remove().client() != CROWD) {}

    assertThat(queue.admits(request(CROWD + 1, "hot", 0), now)).isFalse();
    assertThat(queue.admits(request(CROWD + 1, "mate", 0), now)).isTrue();
  }

  private void flood() {
    for (int client = 0; client < CROWD; client++) {
      add(client, "hot");
    }
  }

  private FromClient add(long client, String key) {
    FromClient request = request(client, key, 0);
    queue.add(request, 0);
    return request;
  }

  private FromClient request(long client, String key, int ageMillis) {
    byte[] record = Records.encode(1, sent, 0, Message.of(key, "order-" + sent++, new byte[0]));
    byte[] frame =
        new AppendsWriter(1)
            .time(1, ageMillis)
            .add(1, 0, 0, 0, 0, 0, false, 0, null, record, 0, record.length)
            .finish();
    return new FromClient(client, Format.CURRENT, ByteSlice.of(frame), 0, "");
  }

  private List<FromClient> drain() {
    List<FromClient> requests = new ArrayList<>();
    while (!queue.isEmpty()) {
      requests.add(queue.remove());
    }
    return requests;
  }
}
