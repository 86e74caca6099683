package dev.braid.broker.relay;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage.Relayed.FromClient;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Request;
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

  private void flood() {
    for (int client = 0; client < CROWD; client++) {
      add(client, "hot");
    }
  }

  private FromClient add(long client, String key) {
    byte[] record = Records.encode(1, sent, 0, Message.of(key, "order-" + sent++, new byte[0]));
    byte[] frame = Request.CODEC.encode(Request.Appends.of(1, 1, 0, 0, 0, 0, 0, false, record));
    FromClient request = new FromClient(client, Format.CURRENT, ByteSlice.of(frame), 0, "");
    queue.add(request, 0);
    return request;
  }

  private List<FromClient> drain() {
    List<FromClient> requests = new ArrayList<>();
    while (!queue.isEmpty()) {
      requests.add(queue.remove());
    }
    return requests;
  }
}
