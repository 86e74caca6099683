package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import org.junit.jupiter.api.Test;

class UnansweredSendsTest {
  /** A producer that has stopped on an error still runs the acknowledgements that it had queued. */
  @Test
  void anIndexedSendMayBeRemovedOnceAllAreCleared() {
    Message message = Message.of("merchant", "order", new byte[1]);
    PendingSend send = new PendingSend(null, 0, Records.encode(1, 0, 0, message), 0, 0);
    UnansweredSends unanswered = new UnansweredSends();
    unanswered.add(send);
    assertThat(unanswered.of(SubKey.of(message))).containsExactly(send);

    unanswered.clear();
    unanswered.remove(send);

    assertThat(unanswered.all()).isEmpty();
    assertThat(unanswered.hasNoneBefore(unanswered.mark())).isTrue();
  }
}
