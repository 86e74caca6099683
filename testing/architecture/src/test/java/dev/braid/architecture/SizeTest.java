package dev.braid.architecture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.LineMap;
import com.sun.source.tree.MethodTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;

/** A file holds one idea, and a method fits on one screen. Comments and blank lines count. */
class SizeTest {
  private static final int FILE_LINES = 500;
  private static final int METHOD_LINES = 70;

  record Size(String of, long lines) {}

  @Test
  void filesAreShort() throws IOException {
    List<Size> files = new ArrayList<>();
    for (Path file : Project.sources()) {
      files.add(new Size(file.toString(), Files.readAllLines(file).size()));
    }
    assertThat(files).isNotEmpty().filteredOn(file -> file.lines >= FILE_LINES).isEmpty();
  }

  @Test
  void methodsAreShort() throws IOException {
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    List<Size> methods = new ArrayList<>();
    try (StandardJavaFileManager files = javac.getStandardFileManager(null, null, UTF_8)) {
      var sources = files.getJavaFileObjectsFromPaths(Project.sources());
      JavacTask task = (JavacTask) javac.getTask(null, files, null, null, null, sources);
      for (CompilationUnitTree file : task.parse()) {
        measure(file, Trees.instance(task).getSourcePositions(), methods);
      }
    }
    assertThat(methods).isNotEmpty().filteredOn(method -> method.lines >= METHOD_LINES).isEmpty();
  }

  private static void measure(
      CompilationUnitTree file, SourcePositions positions, List<Size> into) {
    LineMap lines = file.getLineMap();
    new TreeScanner<Void, Void>() {
      @Override
      public Void visitMethod(MethodTree method, Void unused) {
        long first = lines.getLineNumber(positions.getStartPosition(file, method));
        long last = lines.getLineNumber(positions.getEndPosition(file, method));
        into.add(new Size(file.getSourceFile().getName() + ":" + first, last - first + 1));
        return super.visitMethod(method, null);
      }
    }.scan(file, null);
  }
}
