package dev.braid.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.node.SavedMetadata;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The bytes of every frame and file, in each format that has been frozen. It finds the types by
 * their codecs, so a new one is covered from its first commit. See docs/formats.md.
 */
class GoldenBytesTest {
  private static final String MODULES = "dev\\.braid\\.(?!sim|bench|audit|migration).*";

  private final Map<String, String> lines = new TreeMap<>();
  private final Set<Class<?>> seen = new HashSet<>();
  private int format;
  private Samples samples;

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void aFrozenFormatKeepsItsBytes(int frozen) throws Exception {
    format = frozen;
    samples = new Samples(frozen);
    Project.CLASSES.stream()
        .filter(type -> type.getName().matches(MODULES))
        .flatMap(type -> type.getFields().stream())
        .filter(field -> field.getRawType().isAssignableTo(Codec.class))
        .forEach(field -> visit(field.reflect().getGenericType()));
    new FixedLayouts(frozen)
        .bytes.forEach((name, it) -> lines.put(name, HexFormat.of().formatHex(it)));
    assertThat(seen).contains(Request.class, Reply.class, PeerMessage.class, SavedMetadata.class);

    Path golden = Path.of("src", "test", "resources", "bytes-" + format + ".txt");
    Path found =
        Boolean.getBoolean("braid.freeze") && !Files.exists(golden)
            ? golden
            : Path.of("target").resolve(golden.getFileName());
    Files.write(
        found, lines.entrySet().stream().map(it -> it.getKey() + " = " + it.getValue()).toList());
    assertThat(found)
        .as("mark additions with @Since(%d): see docs/formats.md", format + 1)
        .hasSameTextualContentAs(golden);
  }

  private void visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      visit(generic.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> raw && raw != ByteSlice.class && seen.add(raw)) {
      if (raw.isEnum()) {
        samples.constantsOf(raw).forEach(it -> note(nameOf(raw) + "." + it, raw, it));
      } else if (raw.isRecord() || raw.isSealed()) {
        samples.membersOf(raw).forEach(member -> visitRecord(member, raw));
      }
    }
  }

  /** The names show a swap of two components that have one type. */
  private void visitRecord(Class<?> record, Class<?> writtenAs) {
    List<RecordComponent> parts =
        Stream.of(record.getRecordComponents()).filter(samples::has).toList();
    String name = nameOf(record) + parts.stream().map(RecordComponent::getName).toList();
    note(
        record == writtenAs ? name : name + " in " + nameOf(writtenAs),
        writtenAs,
        samples.of(record, 0));
    parts.forEach(it -> visit(it.getGenericType()));
  }

  private <T> void note(String name, Class<T> type, Object value) {
    Codec<T> codec = Codec.of(type).in(format);
    byte[] bytes = codec.encode(type.cast(value));
    assertThat(codec.encode(codec.decode(bytes))).as(name).isEqualTo(bytes);
    // Two packages may have a type of one name.
    lines.merge(
        name,
        HexFormat.of().formatHex(bytes),
        (a, b) -> a.compareTo(b) < 0 ? a + " " + b : b + " " + a);
  }

  private static String nameOf(Class<?> type) {
    return type.getCanonicalName().replace(type.getPackageName() + ".", "");
  }
}
