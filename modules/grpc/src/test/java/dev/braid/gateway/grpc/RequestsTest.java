package dev.braid.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestsTest {
  private final Requests<ProduceRequest> requests =
      new Requests<>(ProduceRequest.getDescriptor(), ProduceRequest.parser());

  /** The request is large enough for its fields to be counted. */
  @Test
  void aDamagedRequestIsRefusedOrIsReadAsProtocolBuffersReadsIt()
      throws InvalidProtocolBufferException {
    ProduceRequest.Builder sound = ProduceRequest.newBuilder();
    for (int i = 0; i < 1_000; i++) {
      var message = sound.addRecordsBuilder().setNumber(i).getMessageBuilder().setKey("k");
      for (int header = 0; header < 8; header++) {
        message.addHeadersBuilder().setName("h" + header).setValue(ByteString.copyFromUtf8("v"));
      }
    }
    byte[] bytes = sound.build().toByteArray();
    assertThat(requests.parse(bytes)).isEqualTo(sound.build());

    Random random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 1_000; trial++) {
      byte[] damaged =
          Arrays.copyOf(bytes, bytes.length - (trial % 10 == 0 ? random.nextInt(99) : 0));
      int at = random.nextInt(damaged.length - 5);
      Arrays.fill(damaged, at, at + 1 + random.nextInt(5), (byte) random.nextInt());
      try {
        assertThat(requests.parse(damaged)).isEqualTo(ProduceRequest.parseFrom(damaged));
      } catch (IllegalArgumentException e) {
        assertThat(e).hasMessageStartingWith("not a ProduceRequest: ");
        refused++;
      }
    }
    assertThat(refused).isBetween(500, 999);
  }
}
