package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeadersTest {
  private static final int LOG = 1;

  private final Leaders leaders = new Leaders();

  @Test
  void aCandidatesTermDoesNotOutrankALeader() {
    leaders.learn(route(2, 1));
    leaders.correct(1, route(38, Ids.NO_NODE));
    leaders.learn(route(3, 1));

    assertThat(leaders.of(LOG)).isEqualTo(1);
  }

  @Test
  void anEarlierLeaderIsIgnored() {
    leaders.learn(route(2, 1));
    leaders.learn(route(1, 3));

    assertThat(leaders.of(LOG)).isEqualTo(1);
  }

  @Test
  void aLeaderThatStaysSilentGivesWayToOneOfALowerTerm() {
    leaders.learn(route(7, 3));
    for (long now = 0; now < 20 * Clock.SECOND; now += Leaders.ASK_NANOS) {
      if (leaders.question(LOG, now) > 0) {
        leaders.learn(route(2, 1));
      }
      assertThat(now > 10 * Clock.SECOND || leaders.of(LOG) == 3).isTrue();
    }

    assertThat(leaders.of(LOG)).isEqualTo(1);
  }

  private static List<Routes.ToLog> route(int term, int leader) {
    return List.of(new Routes.ToLog(LOG, term, leader, List.of(1, 2, 3)));
  }
}
