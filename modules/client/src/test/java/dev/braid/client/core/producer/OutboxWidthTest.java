package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutboxWidthTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "small sends,       10, false, false, 16",
    "middling sends,  1500, false, false,  3",
    "large sends,     5000, false, false,  1",
    "a split key,       10, true,  false,  1",
    "a surge,           10, false, true,   1"
  })
  void afterTroubleOnlyUsualKeysSendAFewAtOnce(
      String what, int bytes, boolean isSplit, boolean isSurge, int flying) {
    Outbox outbox = new Outbox(1, 0);
    for (int i = 0; i < 100; i++) {
      Send send = sendOf(Records.encode(1, i, 0, Message.of("m", "o", new byte[bytes])));
      send.isSplit = isSplit;
      send.isSurge = isSurge;
      outbox.add(send);
    }
    outbox.rewind(true);
    while (outbox.mayLaunch()) {
      outbox.launch();
    }

    assertThat(outbox.flying).as(what).isEqualTo(flying);
  }

  private static Send sendOf(byte[] record) {
    return new Send(record, Long.MAX_VALUE) {
      @Override
      protected void saved() {}

      @Override
      protected void failed(String reason) {}
    };
  }
}
