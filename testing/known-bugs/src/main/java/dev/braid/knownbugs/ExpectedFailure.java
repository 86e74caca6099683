package dev.braid.knownbugs;

import static java.util.stream.Collectors.joining;
import static org.junit.platform.commons.support.AnnotationSupport.findRepeatableAnnotations;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ExtensionContext.Store;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Carries out {@link KnownBug}: accepts only the failure that a mark names, and rejects a pass. */
public final class ExpectedFailure
    implements InvocationInterceptor, TestExecutionExceptionHandler, AfterEachCallback {
  private static final Namespace NAMESPACE = Namespace.create(ExpectedFailure.class);
  private static final String ARGUMENTS = "arguments";
  private static final String FAILED = "failed";
  private static final String VERDICT = "verdict";

  /** Runs a check that a fixture makes after the test, so that its failure counts as the test's. */
  public static void check(ExtensionContext test, Runnable check) {
    try {
      check.run();
    } catch (AssertionError failure) {
      if (!accepts(test, failure)) {
        throw failure;
      }
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext test)
      throws Throwable {
    String arguments = call.getArguments().stream().map(String::valueOf).collect(joining(", "));
    store(test).put(ARGUMENTS, arguments);
    invocation.proceed();
  }

  @Override
  public void handleTestExecutionException(ExtensionContext test, Throwable failure)
      throws Throwable {
    if (failure instanceof TestAbortedException || !accepts(test, failure)) {
      throw failure;
    }
  }

  /** The mark is judged as the test's store closes, which is after the checks of its fixtures. */
  @Override
  public void afterEach(ExtensionContext test) {
    Optional<KnownBug> mark = markOf(test);
    if (mark.isEmpty() || mark.get().sometimes()) {
      return;
    }
    AtomicBoolean failed = failed(test);
    AutoCloseable verdict =
        () -> {
          if (!failed.get() && test.getExecutionException().isEmpty()) {
            throw new AssertionError(
                "This test passed, but is marked as showing '%s'. If that is fixed, remove the mark."
                    .formatted(mark.get().value()));
          }
        };
    store(test).put(VERDICT, verdict);
  }

  private static boolean accepts(ExtensionContext test, Throwable failure) {
    String reason = failure.toString().replaceAll("\\s+", " ");
    Optional<KnownBug> mark =
        markOf(test).filter(it -> Pattern.compile(it.failure()).matcher(reason).find());
    if (mark.isPresent()) {
      failed(test).set(true);
      System.out.printf(
          "Known bug %s, in %s: %.300s%n", mark.get().value(), test.getDisplayName(), reason);
    }
    return mark.isPresent();
  }

  private static Optional<KnownBug> markOf(ExtensionContext test) {
    String arguments = store(test).getOrDefault(ARGUMENTS, String.class, "");
    return findRepeatableAnnotations(test.getTestMethod(), KnownBug.class).stream()
        .filter(mark -> covers(mark, arguments))
        .findFirst();
  }

  private static boolean covers(KnownBug mark, String arguments) {
    return mark.cases().length == 0
        || Arrays.stream(mark.cases()).anyMatch(first -> (arguments + ",").startsWith(first + ","));
  }

  private static AtomicBoolean failed(ExtensionContext test) {
    return store(test)
        .getOrComputeIfAbsent(FAILED, unused -> new AtomicBoolean(), AtomicBoolean.class);
  }

  private static Store store(ExtensionContext test) {
    return test.getStore(NAMESPACE);
  }
}
