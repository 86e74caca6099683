package dev.braid.log;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Weighs an object by following its fields, short of the simulated world and its disks. */
final class Heap {
  private Heap() {}

  /** The total length of the arrays of bytes that it keeps alive. */
  static long bytesHeldBy(Object root) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> next = new ArrayDeque<>(Set.of(root));
    while (!next.isEmpty()) {
      partsOf(next.pop()).filter(Objects::nonNull).filter(seen::add).forEach(next::push);
    }
    return seen.stream().mapToLong(it -> it instanceof byte[] bytes ? bytes.length : 0).sum();
  }

  private static Stream<?> partsOf(Object whole) {
    return switch (whole) {
      case Cluster _, Node _ -> Stream.of();
      case Object it when it.getClass().getName().startsWith("dev.braid.sim.") -> Stream.of();
      case ByteBuffer buffer -> Stream.of(new byte[buffer.capacity()]);
      case Object[] array -> Stream.of(array);
      case Collection<?> items -> items.stream();
      case Map<?, ?> map -> map.values().stream();
      default ->
          Stream.<Class<?>>iterate(whole.getClass(), Objects::nonNull, Class::getSuperclass)
              .flatMap(type -> Stream.of(type.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
              .map(field -> read(field, whole));
    };
  }

  private static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new AssertionError(e);
    }
  }
}
