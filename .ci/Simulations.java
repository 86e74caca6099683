import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs, one at a time, those of the classes that no other JVM has taken. A JVM for each would spend
 * longer compiling Braid than running it. The arguments are a folder that the JVMs share, and the
 * classes. See .ci/queue, which judges them by the lines that this prints.
 */
void main(String[] arguments) throws IOException {
  for (String name : List.of(arguments).subList(1, arguments.length)) {
    if (new File(arguments[0], name).createNewFile()) {
      IO.println("\n[BEGIN] " + name);
      Instant began = Instant.now();
      String verdict = verdictOn(name);
      long seconds = Duration.between(began, Instant.now()).toSeconds();
      IO.println("\n[END] %s %s %s".formatted(name, verdict, seconds));
    }
  }
  System.exit(0);
}

String verdictOn(String name) {
  var listener = new SummaryGeneratingListener();
  LauncherFactory.create().execute(request().selectors(selectClass(name)).build(), listener);
  TestExecutionSummary summary = listener.getSummary();
  for (TestExecutionSummary.Failure failure : summary.getFailures()) {
    String cause = failure.getException().toString().replaceAll("\\s+", " ");
    IO.println("[X] " + failure.getTestIdentifier().getDisplayName() + ": " + cause);
    failure.getException().printStackTrace(System.out);
  }
  if (summary.getTotalFailureCount() > 0 || summary.getTestsFoundCount() == 0) {
    return "FAILED";
  }
  boolean allRan =
      summary.getTestsSucceededCount() == summary.getTestsFoundCount()
          && summary.getContainersSucceededCount() == summary.getContainersFoundCount();
  return allRan ? "passed" : "SKIPPED";
}
