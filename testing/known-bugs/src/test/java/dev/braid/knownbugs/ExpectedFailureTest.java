package dev.braid.knownbugs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.testkit.engine.EngineTestKit;
import org.junit.platform.testkit.engine.Events;

/** The examples are nested classes, which the build does not run by themselves. */
class ExpectedFailureTest {
  @Test
  void aMarkedTestMustFail() {
    Events tests = run(Plain.class);
    assertThat(names(tests.succeeded()))
        .containsExactlyInAnyOrder("fails()", "hangs()", "losesARace()", "winsARace()");
    assertThat(names(tests.failed())).containsExactly("passes()");
    assertThat(names(tests.aborted())).containsExactly("isSkipped()");
  }

  @Test
  void onlyTheNamedCasesMayFail() {
    Events tests = run(Cases.class);
    assertThat(names(tests.succeeded())).containsExactly("1 false", "2 false", "3 true");
    assertThat(names(tests.failed())).containsExactly("1 true", "10 false");
  }

  @Test
  void aFixturesCheckCountsAsTheTests() {
    Events tests = run(Checked.class);
    assertThat(names(tests.succeeded())).containsExactly("marked()");
    assertThat(names(tests.failed())).containsExactly("unmarked()");
  }

  @Test
  void aLossFailsATestThatIsMarkedForADelay() {
    assertThat(names(run(Planted.class).failed()))
        .containsExactlyInAnyOrder("inPlaceOfTheDelay()", "inARace()", "besideTheDelay()");
  }

  private static Events run(Class<?> examples) {
    return EngineTestKit.engine("junit-jupiter")
        .selectors(selectClass(examples))
        .execute()
        .testEvents();
  }

  private static List<String> names(Events tests) {
    return tests.map(test -> test.getTestDescriptor().getDisplayName()).toList();
  }

  /** Not a literal in the marks, which would pass for those of a real bug. */
  private static final String EXAMPLE = "example";

  private static final String LATE = "a write is late";
  private static final String LOST = "a message is lost";

  static class Planted {
    @RegisterExtension
    final AfterEachCallback fixture = test -> ExpectedFailure.check(test, this::judge);

    private boolean lost;

    private void judge() {
      assertThat(lost).as(LOST).isFalse();
    }

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE)
    void inPlaceOfTheDelay() {
      fail(LOST);
    }

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE, sometimes = true)
    void inARace() {
      fail(LOST);
    }

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE)
    void besideTheDelay() {
      lost = true;
      fail(LATE);
    }
  }

  static class Plain {
    @Test
    @KnownBug(value = EXAMPLE, failure = LATE)
    void fails() {
      fail(LATE);
    }

    @Test
    @KnownBug(failure = "TimeoutException", value = EXAMPLE)
    @Timeout(value = 50, unit = MILLISECONDS, threadMode = SEPARATE_THREAD)
    void hangs() throws InterruptedException {
      new CountDownLatch(1).await();
    }

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE)
    void passes() {}

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE)
    void isSkipped() {
      abort();
    }

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE, sometimes = true)
    void losesARace() {
      fail(LATE);
    }

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE, sometimes = true)
    void winsARace() {}
  }

  static class Cases {
    @ParameterizedTest(name = "{0} {1}", quoteTextArguments = false)
    @CsvSource({"1, false", "1, true", "2, false", "3, true", "10, false"})
    @KnownBug(value = EXAMPLE, failure = LATE, cases = "1")
    @KnownBug(value = EXAMPLE, failure = LATE, cases = "2, false")
    void some(int number, boolean passes) {
      assertThat(passes).as("%s in case %d", LATE, number).isTrue();
    }
  }

  static class Checked {
    @RegisterExtension
    final AfterEachCallback fixture = test -> ExpectedFailure.check(test, () -> fail(LATE));

    @Test
    @KnownBug(value = EXAMPLE, failure = LATE)
    void marked() {}

    @Test
    void unmarked() {}
  }
}
