package dev.braid.architecture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.BinaryTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.lang.model.element.Modifier;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;

/**
 * Counts the numbers in the loops of {@code docs/load-control.md}: each named constant, and each
 * literal in the code but 0, 1 and 2. A change that needs another should first remove one.
 */
class LoadControlConstantsTest {
  private static final int MOST_CONSTANTS = 200;

  private static final Pattern FILES =
      Pattern.compile(
          ".*/modules/.*/main/.*/((load|scaling|health|control)/\\w+"
              + "|Intake|Proposals|FairQueue|Redirects|RangeSplitter|AppendRouter|HomeBalancer"
              + "|Window|Transmitter|Linger|Outbox|RttEstimator|Hedges|Relay(Window|Sender|Stream)"
              + "|Balancer|Rebalancer|Credit|SharedScan|ReadWindow|BacklogThrottle|ReadSources"
              + "|LoopStalls|LeadershipTransfer|Evictions|CatchUp|WakeupPacer)\\.java");

  @Test
  void theyStayWithinTheirLimit() throws IOException {
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    List<Path> paths =
        Project.sources().stream().filter(it -> FILES.matcher(it.toString()).matches()).toList();
    Map<String, Integer> counts = new TreeMap<>();
    try (StandardJavaFileManager files = javac.getStandardFileManager(null, null, UTF_8)) {
      var sources = files.getJavaFileObjectsFromPaths(paths);
      JavacTask task = (JavacTask) javac.getTask(null, files, null, null, null, sources);
      for (CompilationUnitTree file : task.parse()) {
        String name = Path.of(file.getSourceFile().getName()).getFileName().toString();
        counts.put(name, new Counter().count(file));
      }
    }
    assertThat(counts.values().stream().mapToInt(Integer::intValue).sum())
        .as("%s", counts)
        .isBetween(1, MOST_CONSTANTS);
  }

  private static final class Counter extends TreeScanner<Integer, Void> {
    private static final Set<String> NUMBERS = Set.of("int", "long", "double");
    private static final Set<String> GROUPS_OF_NUMBERS = Set.of("Backoff", "Cusum");

    int count(Tree tree) {
      return reduce(scan(tree, null), 0);
    }

    @Override
    public Integer visitVariable(VariableTree variable, Void unused) {
      int literals = count(variable.getInitializer());
      if (!variable.getModifiers().getFlags().contains(Modifier.STATIC)) {
        return literals;
      } else if (GROUPS_OF_NUMBERS.contains(variable.getType().toString())) {
        return ((NewClassTree) variable.getInitializer()).getArguments().size();
      }
      return Math.max(literals, NUMBERS.contains(variable.getType().toString()) ? 1 : 0);
    }

    /** The 20 of {@code 4 << 20} is a unit. */
    @Override
    public Integer visitBinary(BinaryTree binary, Void unused) {
      return binary.getKind() == Tree.Kind.LEFT_SHIFT
              && binary.getRightOperand() instanceof LiteralTree
          ? Integer.valueOf(count(binary.getLeftOperand()))
          : super.visitBinary(binary, null);
    }

    @Override
    public Integer visitLiteral(LiteralTree literal, Void unused) {
      return literal.getValue() instanceof Number number
              && !Set.of(0.0, 1.0, 2.0).contains(Math.abs(number.doubleValue()))
          ? 1
          : 0;
    }

    @Override
    public Integer reduce(Integer one, Integer other) {
      return (one == null ? 0 : one) + (other == null ? 0 : other);
    }
  }
}
