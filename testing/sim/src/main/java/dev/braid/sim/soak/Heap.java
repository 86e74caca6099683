package dev.braid.sim.soak;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Estimates the heap that one node keeps alive, by following its fields. The JVM cannot say, since
 * it also holds the other nodes, their disks and the checkers' history.
 */
final class Heap {
  private static final int HEADER_BYTES = 8;
  private static final int FIELD_BYTES = 8;
  private static final int ELEMENT_BYTES = 24;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .flatMap(it -> Stream.of(it.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .toList();
        }
      };

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> unvisited = new ArrayDeque<>();

  private Heap() {}

  static long bytesHeldBy(Object root) {
    Heap heap = new Heap();
    long bytes = 0;
    for (heap.follow(root); !heap.unvisited.isEmpty(); ) {
      bytes += HEADER_BYTES + heap.visit(heap.unvisited.pop());
    }
    return bytes;
  }

  private void follow(Object part) {
    if (part != null && !part.getClass().getName().startsWith("dev.braid.sim.") && seen.add(part)) {
      unvisited.push(part);
    }
  }

  /** Follows its parts, and returns its own size. The JDK's fields are closed to reflection. */
  private long visit(Object whole) {
    return switch (whole) {
      case byte[] bytes -> bytes.length;
      case String text -> text.length();
      case Object[] array ->
          visitAll(Stream.of(array).filter(Objects::nonNull).toList()) + array.length;
      case Object array when array.getClass().isArray() ->
          (long) FIELD_BYTES * Array.getLength(array);
      case Optional<?> optional -> visitAll(optional.stream().toList());
      case Collection<?> items -> visitAll(items);
      case Map<?, ?> map -> visitAll(map.keySet()) + visitAll(map.values());
      default -> visitFields(whole);
    };
  }

  private long visitAll(Collection<?> items) {
    items.forEach(this::follow);
    return (long) ELEMENT_BYTES * items.size();
  }

  private long visitFields(Object whole) {
    List<Field> fields = FIELDS.get(whole.getClass());
    for (Field field : fields) {
      try {
        if (!field.getType().isPrimitive() && field.trySetAccessible()) {
          follow(field.get(whole));
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot read " + field, e);
      }
    }
    return (long) FIELD_BYTES * fields.size();
  }
}
