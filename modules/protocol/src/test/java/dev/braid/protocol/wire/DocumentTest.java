package dev.braid.protocol.wire;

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
import org.junit.jupiter.api.Test;

/** Keeps docs/protocol.md true. On a failure, paste the missing rows into it. */
class DocumentTest {
  private static final Path DOCUMENT = Path.of("../../docs", "protocol.md");

  @Test
  void theTablesListEveryFrameAndStructure() throws IOException {
    String document = Files.readString(DOCUMENT);
    List<String> written =
        document
            .substring(document.indexOf("## Frames"))
            .lines()
            .filter(line -> line.matches("\\| (\\d+ \\| )?`.*"))
            .map(line -> line.matches("\\| \\d.*") ? withoutLastCell(line) : line)
            .toList();
    List<String> declared =
        Schema.types().stream().filter(type -> !type.isInterface()).map(DocumentTest::row).toList();
    assertThat(declared.stream().filter(row -> !written.contains(row))).as("missing").isEmpty();
    assertThat(written.stream().filter(row -> !declared.contains(row))).as("stale").isEmpty();
  }

  @Test
  void theLimitsAreTheRealOnes() throws IOException {
    assertThat(Files.readString(DOCUMENT))
        .contains("version " + Limits.PROTOCOL_VERSION)
        .contains(String.format(Locale.ROOT, "A request may be %,d bytes", Limits.REQUEST_BYTES))
        .contains("a reply " + (Limits.FRAME_BYTES >> 20) + " MiB")
        .contains("until " + Limits.LEASE_NANOS / 1_000_000_000 + " s after");
  }

  private static String withoutLastCell(String row) {
    return row.substring(0, row.lastIndexOf('|', row.length() - 2) + 1);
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
