package dev.braid.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import org.junit.jupiter.api.Test;

class MessagesTest {
  /** Protobuf reads a field that was never set as 0, so no client could tell. */
  @Test
  void aDeliveryHasEveryField() {
    Message message = Message.of("shop", "order", new byte[1]);
    var sent = Messages.toProto(new Delivery(new MessageId(1, 2), message, 3, 4, 5, 6, 7));

    assertThat(sent.getAllFields()).containsOnlyKeys(sent.getDescriptorForType().getFields());
    assertThat(sent.getTimeMillis()).isEqualTo(5);
    assertThat(sent.getLogTimeMillis()).isEqualTo(7);
  }
}
