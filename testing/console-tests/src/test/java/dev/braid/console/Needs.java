package dev.braid.console;

import java.io.File;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Skips a test unless these programs are on the PATH. In CI, a skipped test is a failure. */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(Needs.OnPath.class)
@interface Needs {
  String[] value();

  final class OnPath implements ExecutionCondition {
    static Optional<File> find(String program) {
      return Pattern.compile(File.pathSeparator)
          .splitAsStream(System.getenv("PATH"))
          .map(folder -> new File(folder, program))
          .filter(File::canExecute)
          .findFirst();
    }

    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext test) {
      List<String> missing =
          test.getElement().map(it -> it.getAnnotation(Needs.class)).stream()
              .flatMap(needs -> Stream.of(needs.value()))
              .filter(program -> find(program).isEmpty())
              .toList();
      if (missing.isEmpty()) {
        return ConditionEvaluationResult.enabled("nothing is missing");
      }
      String why =
          "%s is skipped: it needs %s on the PATH. On Debian, .ci/run installs all that tests need."
              .formatted(test.getDisplayName(), String.join(" and ", missing));
      System.err.println(why); // Maven counts skipped tests, but does not say why.
      return ConditionEvaluationResult.disabled(why);
    }
  }
}
