package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.impl.log.RaftLog;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each case needs a JVM of its own, since it is about that JVM's flags. */
class ClassLinkerTest {
  private static final String WARNING = "lacks flags of node.options";

  static final class Linker {
    public static void main(String[] unused) throws ReflectiveOperationException {
      ClassLinker.linkAll(() -> {});
      System.out.println("linked");
    }
  }

  @Test
  void itIsSilentWithTheFlagsOfANode() throws IOException {
    assertThat(outputWith("@src/main/resources/dev/braid/server/node.options"))
        .contains("linked")
        .doesNotContain(WARNING);
  }

  @Test
  void itWarnsAndGoesOnIfEitherOpeningIsMissing() throws IOException {
    assertThat(outputWith()).contains(WARNING, "linked");
    assertThat(outputWith("--add-opens=java.base/java.lang=ALL-UNNAMED"))
        .contains(WARNING, "linked");
  }

  static final class Appender {
    public static void main(String[] unused) {
      RaftLog.create(16).appendEntry(new DefaultLogEntryOrBuilder().setIndex(1).setTerm(1).build());
    }
  }

  @Test
  void theFlagsKeepTheCompilerFromAMethodThatHasCrashedIt() throws IOException {
    assertThat(
            outputOf(
                Appender.class,
                "@src/main/resources/dev/braid/server/node.options",
                "-Xcomp",
                "-XX:CompileCommand=compileonly,io.microraft.impl.log.RaftLog::*",
                "-XX:+PrintCompilation"))
        .contains("RaftLog::create (")
        .doesNotContainPattern("b +4 +\\S+RaftLog::appendEntry");
  }

  private static String outputWith(String... flags) throws IOException {
    return outputOf(Linker.class, flags);
  }

  private static String outputOf(Class<?> main, String... flags) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(flags));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
