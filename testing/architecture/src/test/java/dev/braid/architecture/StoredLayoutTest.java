package dev.braid.architecture;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.Since;
import dev.braid.protocol.codec.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A released format never changes. See docs/formats.md. */
class StoredLayoutTest {

  /** All that the saved directory holds is in the controller's records too. */
  private static final List<String> ROOTS =
      List.of(
          "log.store.Checkpoint",
          "log.store.MemberChange",
          "log.store.Recovery$SavedEpochs",
          "broker.lane.Command",
          "broker.lane.Lanes$Image",
          "broker.lane.GroupAdoptions$Image",
          "broker.lane.IndexFile$Node",
          "broker.controller.Controller$Changes",
          "broker.controller.Controller$Image");

  private final Set<String> lines = new TreeSet<>();

  private int format;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void whateverIsNewIsMarkedWithItsFormat(int released) throws Exception {
    format = released;
    for (String root : ROOTS) {
      var _ = describe(Class.forName("dev.braid." + root));
    }
    String name = "format-" + format + ".txt";
    Path found = Files.write(Path.of("target", name), lines);
    assertThat(found)
        .as("mark additions with @Since; only if you renamed something, copy %s over", found)
        .hasSameTextualContentAs(Path.of("src", "test", "resources", name));
  }

  /** Notes the layouts of a type and all in it, and returns its name. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return describe(generic.getRawType())
          + "<"
          + describe(generic.getActualTypeArguments()[0])
          + ">";
    }
    Class<?> raw = (Class<?>) type;
    String name = raw.getCanonicalName().replace(raw.getPackageName() + ".", "");
    if (raw.isRecord() || raw.isEnum() || raw.isSealed()) {
      lines.add(name + ": " + partsOf(raw).collect(joining(", ")));
    }
    return name;
  }

  private Stream<String> partsOf(Class<?> type) {
    if (type.isRecord()) {
      return Stream.of(type.getRecordComponents())
          .filter(this::isReleased)
          .map(it -> describe(it.getGenericType()) + " " + it.getName());
    } else if (type.isEnum()) {
      return Stream.of(type.getFields())
          .filter(Field::isEnumConstant)
          .takeWhile(this::isReleased)
          .map(Field::getName);
    }
    return Stream.of(type.getPermittedSubclasses())
        .filter(this::isReleased)
        .map(it -> describe(it) + " " + it.getAnnotation(Tag.class).value())
        .sorted();
  }

  private boolean isReleased(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= format;
  }
}
