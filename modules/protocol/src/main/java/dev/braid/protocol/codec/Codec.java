package dev.braid.protocol.codec;

import static dev.braid.protocol.Invariant.check;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The binary form of a record, derived from its declaration, so that the declaration is the schema.
 *
 * <p>A record is its components in order. Numbers are varints; strings, byte arrays and lists start
 * with their length; an enum is its ordinal; an optional is a list of at most one; a sealed
 * interface is a {@link Tag} and then that record.
 *
 * <p>A codec is for {@link Format#CURRENT}, and {@link #in} gives that for another format.
 */
public sealed class Codec<T> permits FrameCodec {
  /**
   * @param standsIn whether what the format lacks is left out or replaced, and not refused
   */
  record Rules(int mostStringBytes, int mostItems, boolean standsIn) {
    static final Rules USUAL = new Rules(Integer.MAX_VALUE, Integer.MAX_VALUE, false);
    static final Rules STANDING_IN = new Rules(Integer.MAX_VALUE, Integer.MAX_VALUE, true);
  }

  private record Form(BiConsumer<ByteWriter, Object> write, Function<ByteReader, Object> read) {}

  private final Class<T> type;
  private final Form form;
  private final Class<?>[] kinds = new Class<?>[256];

  private final int format;

  /** For the format before, once it has been needed. Threads that race make equal ones. */
  private Codec<T> earlier;

  private final Rules rules;

  /** Whether the type has a part that this format lacks. It is set as the codec is made. */
  private boolean leavesOut;

  Codec(Class<T> type, int format, Rules rules) {
    check(Format.isKnown(format), "a codec's format is known");
    this.format = format;
    this.rules = rules;
    this.type = type;
    this.form = formOf(type);
    Arrays.fill(kinds, type);
    if (type.isInterface()) {
      membersOf(type).forEach(member -> kinds[member.getAnnotation(Tag.class).value()] = member);
    }
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, Format.CURRENT, Rules.USUAL);
  }

  /** For bytes that do not say which format they are in. Nothing may be added to their type. */
  public static <T> Codec<T> fixed(Class<T> type, int format) {
    Codec<T> codec = new Codec<>(type, format, Rules.USUAL);
    check(!codec.leavesOut, type + " has gained nothing since format " + format);
    return codec;
  }

  /** For input that is not trusted: it decodes no longer string or list, at any depth. */
  public static <T> Codec<T> bounded(Class<T> type, int stringBytes, int items) {
    return new Codec<>(type, Format.CURRENT, new Rules(stringBytes, items, false));
  }

  /**
   * The codec for this or an earlier format. It throws {@link IllegalArgumentException} rather than
   * write a value of which that format would lose anything.
   */
  public Codec<T> in(int other) {
    if (other == format) {
      return this;
    }
    Codec<T> before = earlier;
    if (before == null) {
      before = new Codec<>(type, format - 1, rules);
      earlier = before;
    }
    return before.in(other);
  }

  /** Whether the value can be written in that format. */
  public boolean fits(T value, int format) {
    try {
      in(format).write(new ByteWriter(), value);
      return true;
    } catch (IllegalArgumentException tooNew) {
      return false;
    }
  }

  /** The first format from {@code least} on that holds the value: the most releases read it. */
  public int oldestFormatFor(T value, int least) {
    int oldest = least;
    while (oldest < Format.CURRENT && !fits(value, oldest)) {
      oldest++;
    }
    return oldest;
  }

  /** The member of a union that these bytes begin as; or the union, if none. It decodes nothing. */
  public Class<?> kindOf(byte[] bytes) {
    return kindOf(bytes, 0, bytes.length);
  }

  public Class<?> kindOf(ByteSlice slice) {
    return kindOf(slice.bytes(), slice.from(), slice.length());
  }

  Class<?> kindOf(byte[] bytes, int from, int length) {
    return length == 0 ? type : kinds[bytes[from] & 0xFF];
  }

  public byte[] encode(T value) {
    ByteWriter out = new ByteWriter();
    write(out, value);
    return out.finish();
  }

  public T decode(byte[] bytes) {
    return decode(ByteSlice.of(bytes));
  }

  public T decode(ByteSlice bytes) {
    return readToEnd(bytes.reader().limitedTo(rules.mostStringBytes, rules.mostItems));
  }

  /** Refuses bytes that follow the value. */
  public T readToEnd(ByteReader in) {
    T value = read(in);
    in.expectEnd();
    return value;
  }

  public void write(ByteWriter out, T value) {
    form.write.accept(out, value);
  }

  public T read(ByteReader in) {
    return type.cast(form.read.apply(in));
  }

  private Form formOf(Type type) {
    if (type instanceof ParameterizedType generic) {
      Form list = listOf(formOf(generic.getActualTypeArguments()[0]));
      return generic.getRawType() == Optional.class ? optionalOf(list) : list;
    }
    Class<?> raw = (Class<?>) type;
    if (raw == long.class || raw == Long.class) {
      return new Form((out, value) -> out.varint((Long) value), ByteReader::varint);
    } else if (raw == int.class || raw == Integer.class) {
      return new Form((out, value) -> out.varint((Integer) value), ByteReader::varint32);
    } else if (raw == boolean.class || raw == Boolean.class) {
      return new Form((out, value) -> out.int8((Boolean) value ? 1 : 0), in -> in.int8() != 0);
    } else if (raw == double.class) {
      return new Form(
          (out, value) -> out.int64(Double.doubleToLongBits((Double) value)),
          in -> Double.longBitsToDouble(in.int64()));
    } else if (raw == String.class) {
      return new Form((out, value) -> out.string((String) value), ByteReader::string);
    } else if (raw == byte[].class) {
      return new Form((out, value) -> out.bytes((byte[]) value), ByteReader::bytes);
    } else if (raw == ByteSlice.class) {
      return new Form((out, value) -> out.bytes((ByteSlice) value), ByteReader::slice);
    } else if (raw.isEnum()) {
      return enumOf(raw);
    } else if (raw.isAnnotationPresent(Repeated.class)) {
      return remembering(recordOf(raw));
    }
    return raw.isRecord() ? recordOf(raw) : unionOf(raw);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing would cost nearly as much as encoding.
  private static Form remembering(Form form) {
    AtomicReference<Map.Entry<Object, byte[]>> last = new AtomicReference<>();
    return new Form(
        (out, value) -> {
          Map.Entry<Object, byte[]> known = last.get();
          if (known == null || known.getKey() != value) {
            ByteWriter alone = new ByteWriter();
            form.write.accept(alone, value);
            known = Map.entry(value, alone.finish());
            last.set(known);
          }
          out.raw(known.getValue(), 0, known.getValue().length);
        },
        form.read);
  }

  private static Form listOf(Form element) {
    return new Form(
        (out, value) -> {
          List<?> list = (List<?>) value;
          out.varint(list.size());
          for (Object item : list) {
            element.write.accept(out, item);
          }
        },
        in -> {
          List<Object> list = new ArrayList<>();
          for (int left = in.items(); left > 0; left--) {
            list.add(element.read.apply(in));
          }
          return Collections.unmodifiableList(list);
        });
  }

  private static Form optionalOf(Form list) {
    return new Form(
        (out, value) -> list.write.accept(out, ((Optional<?>) value).stream().toList()),
        in -> ((List<?>) list.read.apply(in)).stream().findFirst());
  }

  private boolean has(AnnotatedElement element) {
    boolean has = Format.of(element) <= format;
    leavesOut |= !has;
    return has;
  }

  private String lacks(Object name) {
    return "format " + format + " has no " + name;
  }

  private Form missing(String name) {
    return new Form(
        (out, value) -> {
          throw new IllegalArgumentException(lacks(name));
        },
        in -> {
          throw new MalformedException(lacks(name));
        });
  }

  /** Checked as the codec is made, so that no client's reply is the first to find one missing. */
  private static void requireStandIn(Class<?> type) {
    check(StandIn.class.isAssignableFrom(type), type + " has a stand-in for earlier clients");
  }

  private static Form standingIn(Form plain, Predicate<Object> isTooNew) {
    return new Form(
        (out, value) -> {
          Object sent = value;
          while (isTooNew.test(sent)) {
            sent = ((StandIn<?>) sent).standIn();
          }
          plain.write.accept(out, sent);
        },
        plain.read);
  }

  private Form componentOf(RecordComponent component) {
    Form present = formOf(component.getGenericType());
    if (format == Format.OLDEST && component.isAnnotationPresent(AddedLater.class)) {
      Object absent = Format.absent(component);
      return new Form(present.write, in -> in.remaining() == 0 ? absent : present.read.apply(in));
    } else if (Format.of(component) == Format.OLDEST) {
      return present;
    }
    Object absent = Format.absent(component);
    String name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
    return has(component)
        ? present
        : new Form(
            (out, value) -> {
              if (!rules.standsIn && !Objects.deepEquals(value, absent)) {
                throw new IllegalArgumentException(lacks(name));
              }
            },
            in -> absent);
  }

  @SuppressWarnings("EnumOrdinal") // The order of an enum's constants is part of the format.
  private Form enumOf(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    long known =
        Stream.of(type.getFields()).filter(Field::isEnumConstant).filter(this::has).count();
    Form plain =
        new Form(
            (out, value) -> {
              int ordinal = ((Enum<?>) value).ordinal();
              if (ordinal >= known) {
                throw new IllegalArgumentException(lacks(type.getSimpleName() + "." + value));
              }
              out.int8(ordinal);
            },
            in -> {
              int ordinal = in.int8();
              if (ordinal >= known) {
                throw new MalformedException(
                    "no " + type.getSimpleName() + " is numbered " + ordinal);
              }
              return constants[ordinal];
            });
    if (!rules.standsIn || known == constants.length) {
      return plain;
    }
    requireStandIn(type);
    return standingIn(plain, value -> ((Enum<?>) value).ordinal() >= known);
  }

  private Form recordOf(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Form[] forms = new Form[components.length];
    Field[] fields = new Field[components.length];
    Class<?>[] types = new Class<?>[components.length];
    Constructor<?> constructor;
    try {
      for (int i = 0; i < components.length; i++) {
        forms[i] = componentOf(components[i]);
        types[i] = components[i].getType();
        fields[i] = type.getDeclaredField(components[i].getName());
        fields[i].setAccessible(true);
      }
      constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName(), e);
    }
    return new Form(
        (out, value) -> writeRecord(out, value, fields, forms),
        in -> readRecord(in, constructor, forms));
  }

  private static void writeRecord(ByteWriter out, Object value, Field[] fields, Form[] forms) {
    try {
      for (int i = 0; i < forms.length; i++) {
        forms[i].write.accept(out, fields[i].get(value));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object readRecord(ByteReader in, Constructor<?> constructor, Form[] forms) {
    Object[] values = new Object[forms.length];
    for (int i = 0; i < forms.length; i++) {
      values[i] = forms[i].read.apply(in);
    }
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new MalformedException(e.getCause().getMessage());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private Form unionOf(Class<?> type) {
    Form[] byTag = new Form[256];
    Map<Class<?>, Integer> tags = new HashMap<>();
    for (Class<?> member : membersOf(type).toList()) {
      int tag = member.getAnnotation(Tag.class).value();
      check(byTag[tag] == null && tag != FrameCodec.MARK, member + " reuses a tag");
      byTag[tag] = has(member) ? recordOf(member) : missing(member.getSimpleName());
      tags.put(member, tag);
    }
    Form plain =
        new Form(
            (out, value) -> {
              int tag = tags.get(value.getClass());
              byTag[tag].write.accept(out.int8(tag), value);
            },
            in -> {
              int tag = in.int8();
              if (byTag[tag] == null) {
                throw new MalformedException("no " + type.getSimpleName() + " has tag " + tag);
              }
              return byTag[tag].read.apply(in);
            });
    List<Class<?>> tooNew = membersOf(type).filter(member -> !has(member)).toList();
    if (!rules.standsIn || tooNew.isEmpty()) {
      return plain;
    }
    tooNew.forEach(Codec::requireStandIn);
    return standingIn(plain, value -> tooNew.contains(value.getClass()));
  }

  private static Stream<Class<?>> membersOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(Codec::membersOf);
  }
}
