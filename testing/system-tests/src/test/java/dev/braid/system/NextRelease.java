package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.Format;
import dev.braid.server.local.Launch;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A next release, compiled from today's sources with the additions that docs/formats.md describes.
 * Its classes go ahead of this release's on a class path.
 *
 * <p>It finds declarations by their names alone, and keeps their old constructors. So it needs no
 * care when their other components, their callers or their packages change.
 */
final class NextRelease {
  static final int FORMAT = Format.CURRENT + 1;

  /** The value of every new component, once the format allows one. */
  static final String NOTE = "of-the-next-release";

  /** A flag that plants a bug: the new components are used whatever the cluster's format is. */
  static final String TOO_EARLY = "-Dnext.early=true";

  private static final String SINCE = "@dev.braid.protocol.codec.Since(" + FORMAT + ")";
  private static final String STAND_IN = "dev.braid.protocol.codec.StandIn";
  private static final String NEXT = "dev.braid.protocol.wire.Next";

  /** Each gets a component: requests, replies, nodes' messages, an entry and three files. */
  private static final List<String> RECORDS =
      List.of(
          "Request.Appends",
          "Operation.DescribeCluster",
          "Reply.Acks",
          "Reply.Answer",
          "Reply.Deliver",
          "Reply.Located",
          "PeerMessage.OfLog",
          "PeerMessage.RelayedBack",
          "Command.Advance",
          "Lane.Image",
          "Checkpoint",
          "SavedMetadata");

  /** By thread, since a node rehearses a cluster of its own beside its loop. */
  private static final String NEXT_SOURCE =
      """
      package dev.braid.protocol.wire;

      public final class Next {
        public static final ThreadLocal<Boolean> IS_ON =
            ThreadLocal.withInitial(() -> Boolean.getBoolean("next.early"));

        public static String note() {
          return IS_ON.get() ? "%s" : "";
        }

        public static Result renew(Result result) {
          if (IS_ON.get() && result instanceof Result.Failed it
              && it.problem().code() == Problem.Code.UNKNOWN_TOPIC) {
            return Result.Failed.of(Problem.Code.NEXT, it.problem().message());
          }
          return IS_ON.get() && result instanceof Result.Done ? new Result.NextDone() : result;
        }
      }
      """
          .formatted(NOTE);

  private final Map<Path, String> sources = new TreeMap<>();
  private final Set<Path> changed = new TreeSet<>();
  private final Path folder;

  NextRelease(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    for (String module : List.of("protocol", "client", "log", "broker", "cli")) {
      read(Path.of("..", "..", "modules", module, "src", "main", "java"));
    }
    edit("Format", "CURRENT = \\d+", _ -> "CURRENT = " + FORMAT);
    edit(
        "ClusterFormat",
        "void raiseTo\\(int (\\w+)\\) \\{",
        it ->
            "%s if (%s == %d) %s.IS_ON.set(true);"
                .formatted(it.group(), it.group(1), FORMAT, NEXT));
    RECORDS.forEach(this::addComponent);
    edit(
        "Problem",
        "enum Code \\{([^};]*?),?\\s*}",
        it ->
            "enum Code implements %s<Code> { %s, %s NEXT; public Code standIn() { return UNKNOWN_TOPIC; } }"
                .formatted(STAND_IN, it.group(1), SINCE));
    edit(
        "Result",
        "interface Result \\{",
        it ->
            "%s @Tag(175) %s record NextDone() implements Result, %s<Result> { public Result standIn() { return new Done(); } }"
                .formatted(it.group(), SINCE, STAND_IN));
    compile();
  }

  /** Whatever has a copy of the format's number must be compiled again. */
  private void read(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        String text = Files.readString(path);
        sources.put(path, text);
        if (text.contains("Format.CURRENT") || text.contains("PROTOCOL_VERSION")) {
          changed.add(path);
        }
      }
    }
  }

  private void edit(String type, String regex, Function<MatchResult, String> replacement) {
    Pattern pattern = Pattern.compile(regex);
    List<Path> found =
        sources.keySet().stream()
            .filter(it -> it.endsWith(type + ".java") && pattern.matcher(codeOf(it)).find())
            .toList();
    assertThat(found).as("a %s.java with %s", type, regex).hasSize(1);
    Path path = found.getFirst();
    sources.put(
        path,
        pattern.matcher(codeOf(path)).replaceFirst(replacement.andThen(Matcher::quoteReplacement)));
    changed.add(path);
  }

  private String codeOf(Path path) {
    return sources.get(path).replaceAll("(?ms)^ */\\*\\*.*?\\*/", "");
  }

  private void addComponent(String record) {
    String[] names = record.split("\\.", -1);
    String name = names[names.length - 1];
    edit(
        names[0],
        "record " + name + "\\(([^{]*)\\)([^{)]*)\\{",
        it -> {
          String parameters = it.group(1).replaceAll("@\\w+(\\([^)]*\\))?", "");
          String arguments =
              Stream.of(parameters.split(",", -1))
                  .map(
                      each ->
                          each.strip()
                              .replaceAll("^Result\\s+(\\w+)", NEXT + ".renew($1)")
                              .replaceAll("(?s).*\\s", ""))
                  .collect(Collectors.joining(", "));
          return "record %s(%s, %s String nextNote)%s { public %s(%s) { this(%s, %s.note()); }"
              .formatted(name, it.group(1), SINCE, it.group(2), name, parameters, arguments, NEXT);
        });
  }

  private void compile() throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-d", folder.toString(), "-cp", Launch.DEFAULT.classpath()));
    arguments.add(Files.writeString(folder.resolve("Next.java"), NEXT_SOURCE).toString());
    for (Path path : changed) {
      Path copy = Files.createTempDirectory(folder, "source").resolve(path.getFileName());
      arguments.add(Files.writeString(copy, sources.get(path)).toString());
    }
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    int status =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(out, out, arguments.toArray(String[]::new));
    assertThat(status).as("%s", said).isZero();
  }

  /** They make a JVM run this release. */
  List<String> jvmFlags(String... more) {
    String classpath = folder + File.pathSeparator + Launch.DEFAULT.classpath();
    return Stream.concat(Stream.of("-cp", classpath), Stream.of(more)).toList();
  }
}
