package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.ThreadedScenario;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link ThreadedScenario}. Set the property {@code braid.threadedSeeds} to run more. */
class ThreadedProducerSeedsTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.threadedSeeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWayOfRetryingReordersASubKeyOrLeavesAGap(long seed) throws InterruptedException {
    new ThreadedScenario(seed).call();
  }

  @Test
  void theSeedsCatchAProducerThatDoesNotPauseAFailedSubKey() throws ReflectiveOperationException {
    Callable<Void> allSeeds =
        new Mutant()
            .replace("client.PausedSubKeys", "isPaused", code -> code.iconst_0().ireturn())
            .create(AllSeeds.class);

    assertThatThrownBy(allSeeds::call).hasMessageContaining("ORDERED");
  }

  /** Each copy has an ID of its own, and is in order, so only its contents give it away. */
  @Test
  void theSeedsCatchASecondCopyUnderANewId() throws ReflectiveOperationException {
    Callable<Void> allSeeds =
        new Mutant()
            .change("client.Application", "run", ThreadedProducerSeedsTest::sendEachEventTwice)
            .create(AllSeeds.class);

    assertThatThrownBy(allSeeds::call).hasMessageMatching("(?s).*ORDERED.*\\[0,\\s+0,.*");
  }

  /** Halves the number of each event, as it is turned into text. */
  private static void sendEachEventTwice(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.owner().name().equalsString("java/lang/Integer")
        && call.name().equalsString("toString")) {
      code.iconst_2().idiv();
    }
    code.with(element);
  }

  /** Runs within a mutant. */
  public static final class AllSeeds implements Callable<Void> {
    @Override
    public Void call() throws InterruptedException {
      for (long seed : seeds().toArray()) {
        new ThreadedScenario(seed).call();
      }
      return null;
    }
  }
}
