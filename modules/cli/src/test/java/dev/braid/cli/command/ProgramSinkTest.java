package dev.braid.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.worker.HandlerEndedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramSinkTest {
  @ParameterizedTest
  @CsvSource({"TERM, false", "KILL, true"})
  void aProgramThatIsToldToStopBlamesNoMessage(String signal, boolean blames) throws Exception {
    var sink = new ProgramSink("read line; kill -" + signal + " $$", Duration.ofMinutes(1));
    Message message = Message.of("shop", "order", new byte[1]);

    var answer = sink.take(List.of(new Delivery(new MessageId(1, 0), message, 1, 0, 0, 1, 0)));

    assertThatThrownBy(answer::join)
        .cause()
        .isInstanceOfSatisfying(
            HandlerEndedException.class, it -> assertThat(it.isCallAtFault).isEqualTo(blames));
  }
}
