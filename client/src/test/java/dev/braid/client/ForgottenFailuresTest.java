package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Message;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Past its limit, {@code PausedSubKeys.put} resumes the idlest sub-key and tells nobody, so that
 * order's next event is admitted after a gap.
 */
class ForgottenFailuresTest {
  private static final int DEFAULT_LIMIT = 262_144;

  /** The first is the control. */
  @ParameterizedTest(name = "{0} other failures")
  @ValueSource(ints = {DEFAULT_LIMIT - 1, DEFAULT_LIMIT})
  @KnownBug(value = "forgotten-failures", cases = "262144")
  void aSubKeyStaysPausedUntilTheApplicationActs(int others) {
    PausedSubKeys paused = new PausedSubKeys(DEFAULT_LIMIT);
    paused.onRefused(event("order", "authorised"));
    for (int i = 0; i < others; i++) {
      paused.onRefused(event("other" + i, "authorised"));
    }

    assertThat(paused.isPaused(event("order", "captured"))).isTrue();
  }

  private static Message event(String order, String name) {
    return Message.of("merchant", order, name.getBytes(UTF_8));
  }
}
