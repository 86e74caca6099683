package dev.braid.architecture;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.codec.Tag;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds the API and the formats to release 0.1.0. {@code -Dgolden} rewrites the golden files, which
 * is right only for a rename, or before that release is published.
 */
class CompatibilityTest {
  private static final Path GOLDEN = Path.of("golden", "0.1.0");

  @Test
  void nothingHasLeftThePublicApi() throws IOException {
    Set<String> api = new TreeSet<>();
    for (JavaClass found : Project.CLASSES) {
      Class<?> type = found.getPackageName().equals("dev.braid.api") ? found.reflect() : null;
      if (type != null && Modifier.isPublic(type.getModifiers())) {
        api.add(type.toGenericString());
        Stream.of(type.getDeclaredConstructors()).map(it -> it.toGenericString()).forEach(api::add);
        Stream.of(type.getDeclaredMethods()).map(it -> it.toGenericString()).forEach(api::add);
        Stream.of(type.getDeclaredFields()).map(it -> it.toGenericString()).forEach(api::add);
      }
    }
    api.removeIf(signature -> !signature.startsWith("public"));
    assertThat(golden("api.txt", api)).isNotEmpty().filteredOn(it -> !api.contains(it)).isEmpty();
  }

  /** Every type that any codec reads or writes, without what later versions have added. */
  @Test
  void versionOneOfEveryFormatIsUnchanged() throws IOException {
    Queue<Type> pending = new ArrayDeque<>();
    for (JavaClass type : Project.CLASSES) {
      for (JavaField field : type.getFields()) {
        if (field.getRawType().isEquivalentTo(Codec.class)
            && !type.getPackageName().matches("dev.braid.(sim|bench|microbench|audit).*")) {
          pending.add(field.reflect().getGenericType());
        }
      }
    }
    Set<String> schema = new TreeSet<>();
    Set<Type> seen = new HashSet<>();
    for (Type type; (type = pending.poll()) != null; ) {
      if (type instanceof ParameterizedType generic) {
        pending.add(generic.getActualTypeArguments()[0]);
      } else if (type instanceof Class<?> ours && isInVersionOne(ours) && seen.add(ours)) {
        describe(ours, schema, pending);
      }
    }
    List<String> golden = golden("formats.txt", schema);
    assertThat(golden).as("changed").filteredOn(it -> !schema.contains(it)).isEmpty();
    assertThat(schema).as("added without @Since").filteredOn(it -> !golden.contains(it)).isEmpty();
  }

  private static void describe(Class<?> type, Set<String> schema, Queue<Type> pending) {
    if (type.isEnum()) {
      schema.add(name(type) + " = " + Arrays.toString(type.getEnumConstants()));
    } else if (type.isRecord()) {
      var fields =
          Stream.of(type.getRecordComponents()).filter(CompatibilityTest::isInVersionOne).toList();
      fields.forEach(field -> pending.add(field.getGenericType()));
      Tag tag = type.getAnnotation(Tag.class);
      schema.add(
          name(type)
              + (tag == null ? "" : " #" + tag.value())
              + fields.stream()
                  .map(it -> name(it.getGenericType()) + " " + it.getName())
                  .collect(joining(", ", " (", ")")));
    } else if (type.isSealed()) {
      pending.addAll(List.of(type.getPermittedSubclasses()));
    }
  }

  private static boolean isInVersionOne(AnnotatedElement element) {
    return !element.isAnnotationPresent(Since.class);
  }

  private static String name(Type type) {
    return type.getTypeName().replaceAll("([a-z]+\\.)+", "").replace('$', '.');
  }

  private static List<String> golden(String file, Set<String> current) throws IOException {
    if (Boolean.getBoolean("golden")) {
      Files.write(Files.createDirectories(GOLDEN).resolve(file), current);
    }
    return Files.readAllLines(GOLDEN.resolve(file));
  }
}
