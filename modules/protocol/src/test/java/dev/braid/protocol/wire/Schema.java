package dev.braid.protocol.wire;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Tag;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The types that frames are made of, read from their declarations. */
final class Schema {
  private Schema() {}

  /** The records of a sealed interface, in the order of their tags. */
  static List<Class<?>> members(Class<?> union) {
    return records(union).sorted(Comparator.comparingInt(Schema::tag)).toList();
  }

  static int tag(Class<?> member) {
    return member.getAnnotation(Tag.class).value();
  }

  /** Every record, enum and sealed interface that a frame can hold. */
  static Set<Class<?>> types() {
    Set<Class<?>> found = new LinkedHashSet<>();
    collect(Request.class, found);
    collect(Reply.class, found);
    return found;
  }

  private static Stream<Class<?>> records(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(Schema::records);
  }

  private static void collect(Type type, Set<Class<?>> found) {
    if (type instanceof ParameterizedType generic) {
      collect(generic.getActualTypeArguments()[0], found);
    } else if (type instanceof Class<?> ours
        && ours.getName().startsWith("dev.braid.")
        && ours != ByteSlice.class
        && found.add(ours)) {
      if (ours.isInterface()) {
        members(ours).forEach(member -> collect(member, found));
      } else if (ours.isRecord()) {
        for (RecordComponent component : ours.getRecordComponents()) {
          collect(component.getGenericType(), found);
        }
      }
    }
  }
}
