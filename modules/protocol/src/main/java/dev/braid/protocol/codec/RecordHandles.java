package dev.braid.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The writer and reader of a {@link Hot} record, each as one method handle, which the JIT compiles
 * like hand-written code. Numbers are handled here, and any other field by its general form.
 */
@SuppressWarnings("ReferenceEquality") // Codec.LONG and Codec.INT are singletons.
final class RecordHandles {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** {@code (ByteWriter, Object) -> void}. */
  private final MethodHandle writer;

  /** {@code (ByteReader) -> Object}. */
  private final MethodHandle reader;

  RecordHandles(Constructor<?> constructor, Field[] fields, Codec.Form[] forms)
      throws ReflectiveOperationException {
    MethodHandle write =
        MethodHandles.empty(methodType(void.class, ByteWriter.class, Object.class));
    MethodHandle[] reads = new MethodHandle[fields.length];
    for (int i = fields.length - 1; i >= 0; i--) {
      Class<?> type = fields[i].getType();
      MethodHandle get = LOOKUP.unreflectGetter(fields[i]).asType(methodType(type, Object.class));
      MethodHandle put = writerOf(forms[i]).asType(methodType(void.class, ByteWriter.class, type));
      write = MethodHandles.foldArguments(write, MethodHandles.filterArguments(put, 1, get));
      reads[i] = readerOf(forms[i]).asType(methodType(type, ByteReader.class));
    }
    MethodHandle create = LOOKUP.unreflectConstructor(constructor);
    create = create.asType(create.type().changeReturnType(Object.class));
    this.writer = write;
    this.reader =
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(create, 0, reads), // Filters are applied in order.
            methodType(Object.class, ByteReader.class),
            new int[fields.length]);
  }

  private static MethodHandle writerOf(Codec.Form form) throws ReflectiveOperationException {
    return form == Codec.LONG || form == Codec.INT
        ? LOOKUP.findVirtual(ByteWriter.class, "varint", methodType(ByteWriter.class, long.class))
        : LOOKUP
            .findVirtual(
                BiConsumer.class, "accept", methodType(void.class, Object.class, Object.class))
            .bindTo(form.write());
  }

  private static MethodHandle readerOf(Codec.Form form) throws ReflectiveOperationException {
    if (form == Codec.LONG) {
      return LOOKUP.findVirtual(ByteReader.class, "varint", methodType(long.class));
    } else if (form == Codec.INT) {
      return LOOKUP.findVirtual(ByteReader.class, "varint32", methodType(int.class));
    }
    return LOOKUP
        .findVirtual(Function.class, "apply", methodType(Object.class, Object.class))
        .bindTo(form.read());
  }

  void write(ByteWriter out, Object record) {
    try {
      writer.invokeExact(out, record);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  Object read(ByteReader in) {
    try {
      return (Object) reader.invokeExact(in);
    } catch (MalformedException | Error passedOn) {
      throw passedOn;
    } catch (Throwable refusedByConstructor) {
      throw new MalformedException(refusedByConstructor.getMessage());
    }
  }
}
