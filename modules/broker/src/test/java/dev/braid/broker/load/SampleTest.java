package dev.braid.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleTest {
  /** Every key differs, so the share that one is given shows how many are kept. */
  @ParameterizedTest(name = "{1} keys of {0} characters")
  @CsvSource({"36, 64", "1024, 3"})
  void itKeepsFewerKeysIfTheyAreLong(int length, int kept) {
    Sample sample = new Sample();
    for (int i = 0; i < 2_000; i++) {
      Message message = Message.of(("%0" + length + "d").formatted(i), "", new byte[0]);
      byte[] record = Records.encode(new MessageId(1, i), message);
      sample.add(i, record, 0, record.length);
    }

    assertThat(sample.hotKeys(kept).getFirst().messagesPerSecond()).isEqualTo(1);
  }
}
