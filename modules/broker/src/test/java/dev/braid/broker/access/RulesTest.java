package dev.braid.broker.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.cluster.Quota;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RulesTest {
  private final Rules rules =
      Rules.parse(
          List.of(
              "allow shop   produce pay*  # and payroll",
              "allow ledger consume pay group ledger-*",
              "allow ops administer pay*",
              "token shop " + Rules.hash("open sesame")));

  @ParameterizedTest
  @CsvSource({
    "shop, PRODUCE, pay, true",
    "shop, PRODUCE, payroll, true",
    "shop, PRODUCE, pa, false",
    "shop, CONSUME, pay, false",
    "ledger, CONSUME, payroll, false",
    "ops, OBSERVE, pay, true",
    "ops, CONSUME, pay, false",
    "ops, ADMINISTER, *, false",
    "nobody, OBSERVE, pay, false",
    "braid-node-1, OBSERVE, *, true",
    "braid-node-1, ADMINISTER, pay, false"
  })
  void onlyWhatARuleCoversIsAllowed(String who, Action action, String topic, boolean allowed) {
    assertThat(rules.allows(who, action, topic)).isEqualTo(allowed);
  }

  @Test
  void aConsumerJoinsOnlyItsOwnGroups() {
    assertThat(rules.allowsJoining("ledger", "pay", "ledger-1")).isTrue();
    assertThat(rules.allowsJoining("ledger", "pay", "fraud")).isFalse();
    assertThat(rules.allowsJoining("braid-node-1", "pay", "")).isFalse();
  }

  @Test
  void quotasMayShareALineOrNot() {
    Rules limits =
        Rules.parse(List.of("quota shop bytes-per-second 2MiB lanes 1_000", "quota shop groups 0"));
    assertThat(limits.quota("shop")).isEqualTo(new Quota(2 << 20, Quota.UNLIMITED, 1_000, 0));
    assertThat(limits.quota("ops")).isEqualTo(Quota.NONE);
    assertThat(limits.knows("shop")).isFalse();
  }

  @Test
  void aWrongTokenIsNotExcusedByACertificate() {
    assertThat(rules.principal(Optional.empty(), "open sesame")).contains("shop");
    assertThat(rules.principal(Optional.of("ops"), "")).contains("ops");
    assertThat(rules.principal(Optional.of("ops"), "open barley")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "allow shop",
        "allow shop fly pay",
        "allow shop consume pay",
        "allow shop produce *pay",
        "allow * produce pay",
        "allow braid-node-1 produce pay",
        "deny shop produce pay",
        "quota shop lanes",
        "quota shop lanes many",
        "quota shop lanes -1",
        "quota shop stored-bytes 1.5GiB",
        "quota shop topics 5",
        "quota shop lanes 5 lanes 6",
        "quota braid-node-1 lanes 5",
        "token shop sesame"
      })
  void aLineThatIsNotUnderstoodIsAnError(String line) {
    assertThatThrownBy(() -> Rules.parse(List.of("", line)))
        .hasMessageStartingWith("line 2")
        .hasMessageNotContaining(line);
  }
}
