package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Clock;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However many sends fail, no order's next event is admitted after a gap. */
class ForgottenFailuresTest {
  private static final int DEFAULT_LIMIT = 262_144;

  private final FakeHost fake = new FakeHost();
  private final Producer producer =
      FakeProducers.on(fake, ProducerOptions.DEFAULT.withMaxBlock(Duration.ZERO));

  /** The first is the control. */
  @ParameterizedTest(name = "{0} other failures")
  @ValueSource(ints = {DEFAULT_LIMIT - 1, DEFAULT_LIMIT})
  void aSubKeyStaysPausedUntilTheApplicationActs(int others) {
    fail("order");
    IntStream.range(0, others).forEach(i -> fail("other" + i));

    assertThatThrownBy(() -> producer.send(event("order", "captured")))
        .hasMessageStartingWith("not written");
  }

  /** The refusal itself could not be remembered, so making room does not help. */
  @Test
  void atItsLimitAProducerTakesOnlyResends() {
    SendException first = fail("order");
    IntStream.range(1, DEFAULT_LIMIT).forEach(i -> fail("other" + i));
    assertThatIllegalStateException().isThrownBy(() -> producer.send(event("last", "authorised")));

    assertThat(producer.resend(first)).isNotDone();
    assertThatIllegalStateException().isThrownBy(() -> producer.send(event("last", "captured")));
  }

  /** It was safe by the Javadoc before there was a {@code resend}. */
  @Test
  void aLoopThatRetriesWithSendDoesNotSpinForEver() {
    fail("order");

    assertThatIllegalStateException()
        .isThrownBy(
            () -> {
              for (int i = 0; i < DEFAULT_LIMIT; i++) {
                try {
                  var unused = producer.send(event("order", "authorised"));
                } catch (SendException refused) {
                  // And again.
                }
              }
            });
  }

  /** Null if the producer has refused it in another way. */
  private SendException fail(String order) {
    try {
      var sent = producer.send(event(order, "authorised"));
      while (!fake.tasks.isEmpty()) {
        fake.tasks.remove().run();
      }
      fake.now += 61 * Clock.SECOND;
      while (!sent.isDone()) {
        fake.timers.remove().run();
      }
      return (SendException) sent.handle((id, failure) -> failure).join();
    } catch (IllegalStateException atItsLimit) {
      return null;
    }
  }

  private static Message event(String order, String name) {
    return Message.of("merchant", order, name.getBytes(UTF_8));
  }
}
