package dev.braid.protocol.wire;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Tag;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Generates the tables of FRAMES.md, and keeps the limits in docs/protocol.md true. */
class DocumentTest {
  private static final Path DOCUMENT = Path.of("../../docs", "protocol.md");
  private static final Path FRAMES = Path.of("FRAMES.md");
  private static final List<Class<?>> UNIONS =
      Schema.types().stream()
          .filter(Class::isInterface)
          .sorted(comparing(Class::getSimpleName))
          .toList();

  @Test
  void theTablesListEveryFrameAndStructure() throws IOException {
    String written = Files.readString(FRAMES);
    String generated =
        written.substring(0, written.indexOf("\n### ", written.indexOf("\n## Tables")))
            + UNIONS.stream().map(union -> tableOf(union, written)).collect(joining())
            + table("Structures", "| Name | Fields |\n| --- | --- |", untagged(Class::isRecord))
            + table("Enums", "| Name | Constants |\n| --- | --- |", untagged(Class::isEnum));
    Path copy = Files.writeString(Path.of("target").resolve(FRAMES), generated);
    assertThat(written.lines())
        .as("copy %s over %s, and give each new frame a note", copy, FRAMES)
        .containsExactlyElementsOf(generated.lines().toList());
  }

  @Test
  void theLimitsAreTheRealOnes() throws IOException {
    assertThat(Files.readString(DOCUMENT))
        .contains("version " + Limits.PROTOCOL_VERSION)
        .contains(String.format(Locale.ROOT, "A request may be %,d bytes", Limits.REQUEST_BYTES))
        .contains("a reply " + (Limits.FRAME_BYTES >> 20) + " MiB")
        .contains("until " + Limits.LEASE_NANOS / 1_000_000_000 + " s after");
  }

  private static String tableOf(Class<?> union, String written) {
    String title = union.getSimpleName();
    List<String> old =
        written
            .lines()
            .dropWhile(line -> !line.equals("### " + title))
            .skip(1)
            .takeWhile(line -> !line.startsWith("#"))
            .toList();
    return table(
        title,
        "| Tag | Name | Fields | Note |\n| --- | --- | --- | --- |",
        Schema.members(union).stream().map(member -> row(member) + noteOf(member, old)));
  }

  /** The last cell of the member's row, with its closing bar. */
  private static String noteOf(Class<?> member, List<String> rows) {
    return rows.stream()
        .filter(row -> row.contains(" | `" + member.getSimpleName() + "` | "))
        .map(row -> row.substring(row.lastIndexOf('|', row.length() - 2) + 1))
        .findFirst()
        .orElse(" |");
  }

  private static Stream<String> untagged(Predicate<Class<?>> kind) {
    List<Class<?>> members = UNIONS.stream().flatMap(it -> Schema.members(it).stream()).toList();
    return Schema.types().stream()
        .filter(type -> kind.test(type) && !members.contains(type))
        .map(DocumentTest::row)
        .sorted();
  }

  private static String table(String title, String head, Stream<String> rows) {
    return rows.collect(joining("\n", "\n### " + title + "\n\n" + head + "\n", "\n"));
  }

  private static String row(Class<?> type) {
    String tag = type.isAnnotationPresent(Tag.class) ? "| " + Schema.tag(type) + " " : "";
    String fields =
        type.isEnum()
            ? Arrays.stream(type.getEnumConstants()).map(Object::toString).collect(joining(", "))
            : Arrays.stream(type.getRecordComponents())
                .map(field -> field.getName() + ": " + name(field.getGenericType()))
                .collect(joining(", "));
    return tag + "| `" + type.getSimpleName() + "` | " + fields + " |";
  }

  private static String name(Type type) {
    if (type instanceof ParameterizedType generic) {
      String list = "[" + name(generic.getActualTypeArguments()[0]) + "]";
      return generic.getRawType() == Optional.class ? list + " of at most one" : list;
    }
    String name = ((Class<?>) type).getSimpleName();
    return switch (name) {
      case "byte[]", "ByteSlice" -> "bytes";
      case "Integer" -> "int";
      case "Boolean", "Long", "String" -> name.toLowerCase(Locale.ROOT);
      default -> name;
    };
  }
}
