package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compiles and runs the Java in the guides to producers and workers, and in the README, unchanged.
 */
class JavaGuidesIT {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  /** Supplies what the fragments leave out. Each handler prints its name. */
  private static final String FRAGMENTS =
      """
      import dev.braid.client.*;
      import dev.braid.protocol.model.*;
      import java.time.*;
      import java.util.*;
      import java.util.concurrent.*;

      public class Fragments {
        public static void main(String[] args) {
          byte[] bytes = {'x'};
          {
            Braid braid = Braid.connect(args[0]);
            $PRODUCER
            new PatientSender(producer).send(Message.of("k", "patient", bytes)).join();
            new RowSender(producer).send(0, Message.of("k", "listened", bytes));
            $WORKERS
          }
          $README
        }

        static void post(MessageId id, Message it) { System.out.println("post " + it.subKey()); }
        static void postAll(List<Delivery> all) { all.forEach(it -> print("postAll", it)); }
        static void check(Delivery it) { print("check", it); }
        static CompletionStage<?> sendAsync(Delivery it) {
          return CompletableFuture.runAsync(() -> print("sendAsync", it));
        }
        static void print(String handler, Delivery it) {
          System.out.println(handler + " " + it.message().subKey());
        }
      }
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  @Test
  void theWorkersGetWhatTheProducersSend() throws Exception {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 8, TopicSettings.DEFAULT);
    List<String> producer = javaIn("docs/producer.md");
    List<String> worker = javaIn("docs/worker.md");

    assertThat(start("Checkout", producer.getFirst()).waitFor()).isZero();
    List<String> ids =
        output("Checkout").stream()
            .filter(it -> it.startsWith("saved "))
            .map(it -> it.replace("saved ", ""))
            .toList();
    assertThat(ids).hasSize(3);
    String[] steps = {
      ids.get(0) + " order-7 authorized",
      ids.get(1) + " order-7 captured",
      ids.get(2) + " order-7 settled"
    };
    runUntilItPrints("Printer", worker.getFirst(), steps);
    assertThat(output("Printer")).containsSubsequence(steps);

    cluster.admin.createTopic("verdicts", 1, TopicSettings.DEFAULT);
    List<Delivery> verdicts = new CopyOnWriteArrayList<>();
    cluster.braid.worker("verdicts", "test", verdicts::add);
    Process checker = start("Checker", javaIn("docs/forwarding.md").getFirst());
    try {
      Wait.until(() -> assertThat(verdicts).hasSizeGreaterThanOrEqualTo(steps.length));
    } finally {
      checker.destroyForcibly().waitFor();
    }

    String readme = javaIn("README.md").getFirst().replace("localhost:7400", cluster.seeds());
    String fragments =
        FRAGMENTS
            .replace("$PRODUCER", producer.get(3))
            .replace("$WORKERS", worker.get(1) + worker.get(2))
            .replace("$README", readme);
    runUntilItPrints(
        "Fragments",
        fragments + producer.get(1) + producer.get(2),
        "post listened",
        "post patient",
        "postAll patient",
        "check patient",
        "sendAsync patient");
  }

  private static List<String> javaIn(String page) throws IOException {
    return Pattern.compile("(?s)```java\n(.*?)```")
        .matcher(Files.readString(Path.of("../..", page)))
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  private void runUntilItPrints(String name, String source, String... lines) throws Exception {
    Process program = start(name, source);
    try {
      Wait.until(() -> assertThat(output(name)).contains(lines));
    } finally {
      program.destroyForcibly().waitFor();
    }
  }

  private Process start(String name, String source) throws IOException {
    String file = Files.writeString(folder.resolve(name + ".java"), source).toString();
    String[] flags = {"--release", "17", "-proc:none", "-cp", CLASS_PATH, file};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, flags)).isZero();
    return new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            folder + ":" + CLASS_PATH,
            name,
            cluster.seeds())
        .redirectOutput(folder.resolve(name + ".out").toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private List<String> output(String name) {
    return linesOf(folder.resolve(name + ".out"));
  }
}
