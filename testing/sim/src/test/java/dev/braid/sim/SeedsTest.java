package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.fault.Fault;
import dev.braid.sim.raft.LogScenario;
import dev.braid.sim.run.Campaign;
import dev.braid.sim.run.Outcome;
import dev.braid.sim.run.Scenario;
import dev.braid.sim.system.SystemScenario;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs as many seeds as the machine has time for, and proves that they reach the rare branches. */
class SeedsTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /**
   * About one seed in a hundred reaches the rarest branches, so even a small machine runs 1,000.
   */
  private static final int SEEDS = Math.clamp(100L * CORES, 1_000, 3_000);

  /** These cost a tenth as much. */
  private static final int LOG_SEEDS = Math.max(2_000, SEEDS);

  @Test
  void theLogKeepsRaftsInvariants() {
    Campaign campaign = Campaign.run(LogScenario::play, 1, LOG_SEEDS, CORES, System.out::println);

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.seedsByMark())
        .containsKeys(
            "log.damage_at_recovery",
            "log.damage_in_tail",
            "log.file_repaired",
            "log.hand_over_abandoned",
            "log.lead_declined",
            "log.members_changed",
            "log.term_learned_on_trial",
            "log.witness_gone",
            "log.refilled",
            "log.torn_tail",
            "log.truncated",
            "log.vote_withheld");
  }

  @Test
  void theSystemKeepsItsPromises() {
    Campaign campaign = Campaign.run(SystemScenario::play, 1, SEEDS, CORES, System.out::println);

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.seedsByMark().keySet())
        .containsAll(Arrays.stream(Fault.values()).map(fault -> "fault " + fault).toList())
        .contains("answer NOT_WRITTEN", "answer UNKNOWN")
        .contains("group.read_by_follower", "lane.waited_for_parent_to_expire")
        .contains("group.moved", "group.rejoined", "group.released", "group.resent", "group.sliced")
        .contains(
            "intake.duplicate", "intake.out_of_order", "intake.pushed_back", "intake.bad_stamp")
        .contains("intake.redirected", "intake.redirected_from_retired", "intake.released")
        .contains("group.failure_isolated", "group.failure_moved", "group.skipped", "group.parked")
        .contains("group.parked_inherited", "group.replay_begun", "group.unparked")
        .contains("lane.retired", "lane.trimmed", "node destroyed")
        .contains("log.lead_declined", "log.term_learned_on_trial", "log.witness_gone")
        .contains("log.segment_rewritten", "log.segments_deleted", "log.segments_merged")
        .contains("log.segment_compressed", "log.segment_left_alone")
        .contains("named.duplicate", "named.transferred", "named.wrong_range")
        .contains("node.replica_dropped", "seal.merge", "seal.move", "seal.split")
        .contains("seal.reservation_late", "seal.reservation_resolved_late");
  }

  @Test
  void theSameSeedGivesTheSameTraceEvenWhenNarrated() {
    for (Scenario scenario : List.<Scenario>of(LogScenario::play, SystemScenario::play)) {
      for (int seed = 1; seed <= 20; seed++) {
        long trace = Outcome.of(scenario, seed).trace();
        assertThat(Outcome.narrated(scenario, seed, line -> {}).trace())
            .as("seed %d", seed)
            .isEqualTo(trace)
            .isNotEqualTo(Outcome.of(LogScenario::play, -seed).trace());
      }
    }
  }
}
