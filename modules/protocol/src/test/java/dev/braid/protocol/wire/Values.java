package dev.braid.protocol.wire;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;

/** Arbitrary values of any wire type, so that a new frame is tested as soon as it is declared. */
final class Values {
  private Values() {}

  static Arbitrary<?> of(Type type) {
    if (type instanceof ParameterizedType generic) {
      Arbitrary<?> element = of(generic.getActualTypeArguments()[0]);
      return generic.getRawType() == Optional.class
          ? element.optional()
          : element.list().ofMaxSize(3);
    }
    Class<?> raw = (Class<?>) type;
    if (raw == Range.class) {
      Arbitrary<Long> positions = Arbitraries.longs().between(0, Position.END - 1);
      return Combinators.combine(positions, positions)
          .as((a, b) -> new Range(Math.min(a, b), Math.max(a, b) + 1));
    } else if (raw == Reply.Acks.class) {
      return Arbitraries.longs().map(any -> Reply.Acks.of(any, ~any, any.intValue(), any < 0));
    } else if (raw == ByteSlice.class) {
      return Arbitraries.defaultFor(byte[].class).map(ByteSlice::of);
    } else if (raw == Address.class) {
      return Arbitraries.integers().between(1, 65_535).map(port -> new Address("host", port));
    } else if (raw == String.class) {
      return Arbitraries.strings().withCharRange('\0', '\ud7ff').ofMaxLength(80);
    } else if (raw.isInterface()) {
      return Arbitraries.of(Schema.members(raw)).flatMap(member -> of(member).asGeneric());
    }
    return raw.isRecord() ? record(raw) : Arbitraries.defaultFor(raw);
  }

  private static Arbitrary<?> record(Class<?> type) {
    List<Arbitrary<Object>> components =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getGenericType)
            .map(each -> of(each).asGeneric())
            .toList();
    return Combinators.combine(components)
        .as(values -> construct(type, values))
        .filter(Objects::nonNull)
        .withoutEdgeCases();
  }

  /** Null if the record refuses these values. */
  private static Object construct(Class<?> type, List<Object> values) {
    Class<?>[] types =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return type.getConstructor(types).newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof IllegalArgumentException) {
        return null;
      }
      throw new IllegalStateException(e);
    }
  }
}
