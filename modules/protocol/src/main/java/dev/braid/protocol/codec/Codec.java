package dev.braid.protocol.codec;

import static dev.braid.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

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
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Encodes and decodes a record. The format is derived from the record's declaration, which is thus
 * the schema.
 *
 * <p>A record is its components in order. Numbers are varints; strings, byte arrays and lists start
 * with their length; an enum is its ordinal; an optional is a list of at most one; a sealed
 * interface is a {@link Tag} and then that record.
 *
 * <p>Fields and members are added with {@link Since}. A value is written in the oldest version that
 * holds all of it, so an older release can read it until a new field is actually used. Any version
 * but the first is announced by a prefix: the bytes 80 00, with which no varint or tag begins, and
 * then the version number.
 */
public final class Codec<T> {
  record Form(BiConsumer<ByteWriter, Object> write, Function<ByteReader, Object> read) {}

  static final Form LONG = new Form((out, value) -> out.varint((Long) value), ByteReader::varint);
  static final Form INT =
      new Form((out, value) -> out.varint((Integer) value), ByteReader::varint32);

  private static final byte PREFIX = (byte) 0x80;

  private final Class<T> type;

  /** One encoder and decoder for each format version, oldest first. */
  private final Form[] forms;

  private final int maxStringBytes;
  private final int maxItems;

  private Codec(Class<T> type, int maxStringBytes, int maxItems) {
    this.maxStringBytes = maxStringBytes;
    this.maxItems = maxItems;
    this.type = type;
    this.forms = new Form[Versions.newestIn(type)];
    Arrays.setAll(forms, i -> formOf(type, Versions.FIRST + i));
  }

  public static <T> Codec<T> of(Class<T> type) {
    return bounded(type, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** A codec for untrusted input, which rejects longer strings and lists at any depth. */
  public static <T> Codec<T> bounded(Class<T> type, int stringBytes, int items) {
    return new Codec<>(type, stringBytes, items);
  }

  public byte[] encode(T value) {
    return encode(value, Integer.MAX_VALUE);
  }

  /** Encodes for a reader of version {@code newest}, leaving out newer fields. */
  public byte[] encode(T value, int newest) {
    ByteWriter out = new ByteWriter();
    write(out, value, newest);
    return out.finish();
  }

  public T decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes).limitedTo(maxStringBytes, maxItems);
    T value = read(in);
    in.expectEnd();
    return value;
  }

  public void write(ByteWriter out, T value) {
    write(out, value, Integer.MAX_VALUE);
  }

  private void write(ByteWriter out, T value, int newest) {
    int version = forms.length == 1 ? Versions.FIRST : Math.min(Versions.neededBy(value), newest);
    if (version > Versions.FIRST) {
      out.int8(PREFIX).int8(0).int8(version);
    }
    forms[version - Versions.FIRST].write.accept(out, value);
  }

  public T read(ByteReader in) {
    int version = in.skipIf(PREFIX, (byte) 0) ? in.int8() : Versions.FIRST;
    if (version < Versions.FIRST || version > forms.length) {
      throw new UnknownFormatException("this " + type.getSimpleName(), version);
    }
    return type.cast(forms[version - Versions.FIRST].read.apply(in));
  }

  private static Form formOf(Type type, int version) {
    if (type instanceof ParameterizedType generic) {
      Form element = formOf(generic.getActualTypeArguments()[0], version);
      return generic.getRawType() == Optional.class ? optionalOf(element) : listOf(element);
    }
    Class<?> raw = (Class<?>) type;
    if (raw == long.class || raw == Long.class) {
      return LONG;
    } else if (raw == int.class || raw == Integer.class) {
      return INT;
    } else if (raw == boolean.class) {
      return new Form((out, value) -> out.int8((Boolean) value ? 1 : 0), in -> in.int8() != 0);
    } else if (raw == double.class) {
      return new Form(
          (out, value) -> out.int64(Double.doubleToLongBits((Double) value)),
          in -> Double.longBitsToDouble(in.int64()));
    } else if (raw == String.class) {
      return new Form((out, value) -> out.string((String) value), ByteReader::string);
    } else if (raw == byte[].class) {
      return new Form((out, value) -> out.bytes((byte[]) value), ByteReader::bytes);
    } else if (raw.isEnum()) {
      return enumOf(raw);
    }
    return raw.isRecord() ? recordOf(raw, version) : unionOf(raw, version);
  }

  private static Form absent(Object value) {
    return new Form((out, unused) -> {}, in -> value);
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

  private static Form optionalOf(Form element) {
    return new Form(
        (out, value) -> {
          Optional<?> optional = (Optional<?>) value;
          out.varint(optional.isPresent() ? 1 : 0);
          if (optional.isPresent()) {
            element.write.accept(out, optional.get());
          }
        },
        in ->
            in.length(1, "items in an optional") == 0
                ? Optional.empty()
                : Optional.of(element.read.apply(in)));
  }

  @SuppressWarnings("EnumOrdinal") // The order of an enum's constants is part of the format.
  private static Form enumOf(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return new Form(
        (out, value) -> out.int8(((Enum<?>) value).ordinal()),
        in -> {
          int ordinal = in.int8();
          if (ordinal >= constants.length) {
            throw new MalformedException("no " + type.getSimpleName() + " is numbered " + ordinal);
          }
          return constants[ordinal];
        });
  }

  private static Form recordOf(Class<?> type, int version) {
    RecordComponent[] components = type.getRecordComponents();
    Form[] forms = new Form[components.length];
    Field[] fields = new Field[components.length];
    Class<?>[] types = new Class<?>[components.length];
    Constructor<?> constructor;
    try {
      for (int i = 0; i < components.length; i++) {
        forms[i] =
            Versions.of(components[i]) <= version
                ? formOf(components[i].getGenericType(), version)
                : absent(Versions.absent(components[i]));
        types[i] = components[i].getType();
        fields[i] = type.getDeclaredField(components[i].getName());
        fields[i].setAccessible(true);
      }
      constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      if (type.isAnnotationPresent(Hot.class)) {
        RecordHandles handles = new RecordHandles(constructor, fields, forms);
        return new Form(handles::write, handles::read);
      }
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
      throw new MalformedException(e.getTargetException().getMessage());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Form unionOf(Class<?> type, int version) {
    Form[] byTag = new Form[256];
    Map<Class<?>, Integer> tags = new HashMap<>();
    for (Class<?> member : membersOf(type).filter(it -> Versions.of(it) <= version).toList()) {
      int tag = member.getAnnotation(Tag.class).value();
      check(
          (byte) tag != PREFIX && byTag[tag] == null,
          member + " reuses a tag, or has the prefix for one");
      byTag[tag] = recordOf(member, version);
      tags.put(member, tag);
    }
    return new Form(
        (out, value) -> {
          int tag = requireNonNull(tags.get(value.getClass()));
          byTag[tag].write.accept(out.int8(tag), value);
        },
        in -> {
          int tag = in.int8();
          if (byTag[tag] == null) {
            throw new MalformedException("no " + type.getSimpleName() + " has tag " + tag);
          }
          return byTag[tag].read.apply(in);
        });
  }

  private static Stream<Class<?>> membersOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(Codec::membersOf);
  }
}
