package dev.braid.architecture;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.codec.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Makes a value of any type that a codec takes, with nothing that a format lacks. It depends only
 * on the declarations, so it is the same in every release.
 */
final class Samples {
  private static final int ATTEMPTS = 300;
  private static final int[] BOUNDS = {60_000, 60, 2};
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

  private final int format;

  /** Those being made, so that a type which holds itself comes to an end. */
  private final Set<Class<?>> open = new HashSet<>();

  Samples(int format) {
    this.format = format;
  }

  boolean has(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= format;
  }

  List<Class<?>> membersOf(Class<?> type) {
    return type.isRecord()
        ? List.of(type)
        : Stream.of(type.getPermittedSubclasses())
            .flatMap(it -> membersOf(it).stream())
            .filter(this::has)
            .sorted(Comparator.comparingInt(it -> it.getAnnotation(Tag.class).value()))
            .toList();
  }

  List<?> constantsOf(Class<?> type) {
    long count =
        Stream.of(type.getFields()).filter(Field::isEnumConstant).filter(this::has).count();
    return Stream.of(type.getEnumConstants()).limit(count).toList();
  }

  Object of(Type type, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    if (type instanceof ParameterizedType generic) {
      Type item = generic.getActualTypeArguments()[0];
      Optional<Object> value =
          item instanceof Class<?> it && open.contains(it)
              ? Optional.empty()
              : Optional.of(of(item, seed));
      return generic.getRawType() == Optional.class ? value : value.stream().toList();
    }
    Class<?> raw = (Class<?>) type;
    int bound = BOUNDS[Math.floorMod(seed, BOUNDS.length)];
    int number = 1 + Math.floorMod(random.nextLong(), bound);
    byte[] bytes = bound > 2 ? new byte[] {(byte) number, 2, 3} : new byte[0];
    return switch (raw.getSimpleName()) {
      case "int", "Integer" -> Integer.valueOf(number);
      case "long", "Long" -> Long.valueOf(number);
      case "boolean", "Boolean" -> Boolean.valueOf(number % 2 == 1);
      case "double" -> Double.valueOf(1.0 / number);
      case "String" -> "s" + number;
      case "byte[]" -> bytes;
      case "ByteSlice" -> ByteSlice.of(bytes);
      default -> ofOurs(raw, seed, number);
    };
  }

  private Object ofOurs(Class<?> type, long seed, int number) {
    if (type.isEnum()) {
      return constantsOf(type).get(number % constantsOf(type).size());
    }
    Class<?> record =
        membersOf(type).stream().filter(it -> !open.contains(it)).findFirst().orElseThrow();
    open.add(record);
    try {
      return ofRecord(record, seed);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no sample of " + record, e);
    } finally {
      open.remove(record);
    }
  }

  /** It tries other values until the constructor takes them. */
  private Object ofRecord(Class<?> type, long seed) throws ReflectiveOperationException {
    List<RecordComponent> parts = List.of(type.getRecordComponents());
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            parts.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    SplittableRandom seeds = new SplittableRandom(seed);
    for (int attempt = 1; ; attempt++) {
      boolean isSparse = attempt > ATTEMPTS / 2; // Some components exclude each other.
      Predicate<RecordComponent> isGiven =
          it -> has(it) && !(isSparse && ABSENT.containsKey(it.getType()) && seeds.nextBoolean());
      try {
        return constructor.newInstance(
            parts.stream()
                .map(
                    it ->
                        isGiven.test(it)
                            ? of(it.getGenericType(), seeds.nextLong())
                            : absent(it.getType()))
                .toArray());
      } catch (InvocationTargetException refused) {
        if (attempt == ATTEMPTS) {
          throw refused;
        }
      }
    }
  }

  private static Object absent(Class<?> type) {
    return type.isEnum() ? type.getEnumConstants()[0] : ABSENT.get(type);
  }
}
