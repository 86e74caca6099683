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
      if (budget.firstDoubts.take(0)) {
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
