package dev.braid.protocol.codec;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Works out format versions from {@link Since} annotations. */
final class Versions {
  static final int FIRST = 1;

  private static final Map<Class<?>, Object> ABSENT =
      Map.of(
          int.class,
          0,
          long.class,
          0L,
          boolean.class,
          false,
          double.class,
          0.0,
          String.class,
          "",
          byte[].class,
          new byte[0],
          List.class,
          List.of(),
          Optional.class,
          Optional.empty());

  private static final ClassValue<Integer> NEWEST =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          int newest = of(type);
          if (type.isRecord()) {
            for (RecordComponent field : type.getRecordComponents()) {
              newest = Math.max(newest, Math.max(of(field), newestIn(field.getGenericType())));
            }
          } else if (type.isInterface() && type.isSealed()) {
            for (Class<?> member : type.getPermittedSubclasses()) {
              newest = Math.max(newest, newestIn(member));
            }
          }
          return newest;
        }
      };

  private Versions() {}

  static int of(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? FIRST : since.value();
  }

  /** The newest version of anything that a value of this type can hold. */
  static int newestIn(Type type) {
    return type instanceof ParameterizedType generic
        ? newestIn(generic.getActualTypeArguments()[0])
        : NEWEST.get((Class<?>) type);
  }

  /** What a field reads as in a version that lacks it. */
  static Object absent(RecordComponent field) {
    Object value = ABSENT.get(field.getType());
    if (value == null) {
      throw new IllegalArgumentException(field + " has no zero value, so it must be an Optional");
    }
    return value;
  }

  /** The oldest version in which the value loses nothing. */
  static int neededBy(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().mapToInt(Versions::neededBy).max().orElse(FIRST);
    } else if (value instanceof Optional<?> optional) {
      return optional.map(Versions::neededBy).orElse(FIRST);
    } else if (newestIn(value.getClass()) == FIRST) {
      return FIRST;
    }
    int needed = of(value.getClass());
    for (RecordComponent field : value.getClass().getRecordComponents()) {
      Object held = read(field, value);
      if (of(field) == FIRST || !Objects.deepEquals(held, absent(field))) {
        needed = Math.max(needed, Math.max(of(field), neededBy(held)));
      }
    }
    return needed;
  }

  private static Object read(RecordComponent field, Object record) {
    try {
      Method accessor = field.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
