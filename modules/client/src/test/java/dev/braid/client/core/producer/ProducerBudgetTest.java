package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerBudgetTest {
  @ParameterizedTest(name = "in vain: {0}")
  @CsvSource({"false, 100", "true, 10"})
  void promptAnswersPayOnlyForQuestionsThatHelp(boolean inVain, int expected) {
    ProducerBudget budget = new ProducerBudget(32);
    int asked = 0;
    for (int lateSends = 0; lateSends < 100; lateSends++) {
      if (budget.of(new Outbox(1, 0)).firstDoubts.take(0)) {
        asked++;
        if (inVain) {
          budget.onQuestionInVain();
        }
      }
      budget.onPromptAnswer();
    }

    assertThat(asked).isEqualTo(expected);
  }

  @Test
  void aSurgeCannotSpendOtherKeysTokens() {
    ProducerBudget budget = new ProducerBudget(32);
    Outbox outbox = new Outbox(1, 0);
    Send surge = SurgingKeysTest.sendOf("sale", "order");
    surge.isSurge = true;
    outbox.add(surge);
    IntStream.range(0, 100).forEach(unused -> budget.of(outbox).locates.take(0));
    assertThat(budget.of(outbox).locates.hasToken(0)).isFalse();

    outbox.add(SurgingKeysTest.sendOf("quiet", "order"));
    assertThat(budget.of(outbox).locates.hasToken(0)).isTrue();
  }

  @Test
  void questionsInVainAtMostDoubleThePatienceUntilAHedgeWinsOrAnswersArePrompt() {
    ProducerBudget budget = new ProducerBudget(32);
    IntStream.range(0, 100).forEach(unused -> budget.onQuestionInVain());
    assertThat(budget.stretched(70)).isEqualTo(140);
    IntStream.range(0, 1_024).forEach(unused -> budget.onPromptAnswer());
    assertThat(budget.stretched(70)).isEqualTo(70);

    budget.onQuestionInVain();
    budget.onPromptAnswer();
    assertThat(budget.stretched(70)).isGreaterThan(70);
    budget.onHedgeWon();
    assertThat(budget.stretched(70)).isEqualTo(70);
  }
}
