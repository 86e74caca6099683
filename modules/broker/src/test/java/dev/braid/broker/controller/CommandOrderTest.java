package dev.braid.broker.controller;

import static dev.braid.broker.controller.CommandOrder.Verdict.EXECUTE;
import static dev.braid.broker.controller.CommandOrder.Verdict.OVERTAKEN;
import static dev.braid.broker.controller.CommandOrder.Verdict.WAIT;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Ticket;
import org.junit.jupiter.api.Test;

class CommandOrderTest {
  private static final Operation DELETE = new Operation.DeleteGroup("payments", "ledger");

  private final CommandOrder order = new CommandOrder();
  private long now;
  private long issued;

  @Test
  void anOvertakenCommandGoesBeforeThoseThatOnlyCreate() {
    assertThat(admit(ensure("payments"), 2)).isEqualTo(EXECUTE);
    assertThat(admit(DELETE, 1)).isEqualTo(OVERTAKEN);

    assertThat(admit(ensure("payments"), 4)).isEqualTo(WAIT);
    assertThat(admit(ensure("clicks"), 5)).isEqualTo(EXECUTE);
    assertThat(admit(DELETE, 3)).isEqualTo(EXECUTE);
    assertThat(admit(ensure("payments"), 4)).isEqualTo(EXECUTE);
  }

  @Test
  void ifItsClientHasGoneTheyGoOnAndItNeverRuns() {
    admit(ensure("payments"), 2);
    admit(DELETE, 1);
    now += 2 * SECOND;

    assertThat(admit(ensure("payments"), 4)).isEqualTo(EXECUTE);
    assertThat(admit(DELETE, 3)).isEqualTo(OVERTAKEN);
  }

  @Test
  void forgettingASubjectLetsNoLateCommandRun() {
    admit(ensure("payments"), 2);
    for (int i = 0; i < Receipts.MAX_RECEIPTS; i++) {
      admit(ensure("clicks" + i), 4 + i);
    }

    assertThat(admit(DELETE, 1)).isEqualTo(OVERTAKEN);
    assertThat(admit(DELETE, 4 + Receipts.MAX_RECEIPTS)).isEqualTo(EXECUTE);
  }

  private CommandOrder.Verdict admit(Operation operation, long number) {
    issued = Math.max(issued, number);
    return order.admit(operation, "", new Ticket(1, 1, number, 0), issued + 1, 1, now);
  }

  private static Operation ensure(String topic) {
    return new Operation.EnsureGroup(topic, "ledger", GroupSettings.DEFAULT);
  }
}
