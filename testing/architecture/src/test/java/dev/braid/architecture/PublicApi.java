package dev.braid.architecture;

import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.client.SendException;
import dev.braid.protocol.model.PoisonMessageException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Lists, a fact to a line, what a program can rely on in the types that it reaches from {@code
 * Braid}. A release lists its own with {@code RELEASE/braid java PublicApi.java}.
 */
final class PublicApi {
  private static final List<Class<?>> ROOTS =
      List.of(Braid.class, BraidException.class, SendException.class, PoisonMessageException.class);

  private final Set<Class<?>> seen = new HashSet<>();
  private final Set<String> facts = new TreeSet<>();

  private PublicApi() {}

  public static void main(String[] args) {
    facts().forEach(System.out::println);
  }

  static Set<String> facts() {
    PublicApi api = new PublicApi();
    ROOTS.forEach(api::visit);
    return api.facts;
  }

  private void visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      visit(generic.getRawType());
      Stream.of(generic.getActualTypeArguments()).forEach(this::visit);
    } else if (type instanceof Class<?> ours
        && ours.getName().startsWith("dev.braid.")
        && seen.add(ours)) {
      describeMembers(ours);
      describeShape(ours);
    }
  }

  private void describeMembers(Class<?> type) {
    for (Field field : type.getFields()) {
      note(type, field.toGenericString());
    }
    for (Constructor<?> constructor : type.getConstructors()) {
      note(type, constructor.toGenericString());
    }
    for (Method method : type.getDeclaredMethods()) {
      if (Modifier.isPublic(method.getModifiers()) && !method.isSynthetic()) {
        note(type, method.toGenericString());
        visit(method.getGenericReturnType());
        Stream.of(method.getGenericParameterTypes()).forEach(this::visit);
      }
    }
  }

  /** Here an addition breaks programs too: their switches, record patterns and handlers. */
  private void describeShape(Class<?> type) {
    Stream.concat(
            Stream.ofNullable(type.getGenericSuperclass()), Stream.of(type.getGenericInterfaces()))
        .forEach(parent -> note(type, "is a " + parent.getTypeName()));
    if (type.isEnum()) {
      note(type, "has only " + Arrays.toString(type.getEnumConstants()));
    } else if (type.isRecord()) {
      note(
          type,
          "has only "
              + Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList());
    } else if (type.isInterface() && type.getSimpleName().endsWith("Handler")) {
      Stream<Method> required =
          Stream.of(type.getMethods()).filter(it -> Modifier.isAbstract(it.getModifiers()));
      note(type, "requires only " + required.map(Method::getName).sorted().toList());
    }
  }

  private void note(Class<?> type, String fact) {
    String plain =
        fact.replaceAll("\\b(public|final|abstract|default|synchronized) |java(\\.[a-z]+)+\\.", "");
    facts.add(
        (type.getName() + ": " + plain.replace(type.getName() + ".", ""))
            .replace("dev.braid.", ""));
  }
}
