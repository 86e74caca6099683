package dev.braid.protocol.codec;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The codec of a union of frames. A frame says which {@link Format} it is in, so it can be relayed
 * as it is, and a connection needs no moment at which both ends change format.
 *
 * <pre>
 * [255 format:int8] tag:int8 fields
 * </pre>
 *
 * <p>A frame with no mark is in {@link Format#FIRST_ROLLING}, which every release reads. That is
 * what the inherited methods write, so only tests may call them.
 */
public final class FrameCodec<T> extends Codec<T> {
  /** No member has this tag. */
  static final int MARK = 255;

  private static final int MARK_BYTES = 2;

  /** From {@link Format#FIRST_ROLLING} on. */
  private final List<Codec<T>> byFormat;

  private FrameCodec(Class<T> type, Rules rules) {
    super(type, Format.FIRST_ROLLING, rules);
    byFormat =
        IntStream.rangeClosed(Format.FIRST_ROLLING, Format.CURRENT)
            .mapToObj(it -> it == Format.FIRST_ROLLING ? this : new Codec<>(type, it, rules))
            .toList();
  }

  /** It refuses to write a value of which the format would lose anything. */
  public static <T> FrameCodec<T> ofPeers(Class<T> type) {
    return new FrameCodec<>(type, Rules.USUAL);
  }

  /** The same, for input that is not trusted: it decodes no longer string or list. */
  public static <T> FrameCodec<T> ofRequests(Class<T> type, int stringBytes, int items) {
    return new FrameCodec<>(type, new Rules(stringBytes, items, false));
  }

  /** In an earlier format it leaves new components out, and writes each {@link StandIn}. */
  public static <T> FrameCodec<T> ofReplies(Class<T> type) {
    return new FrameCodec<>(type, Rules.STANDING_IN);
  }

  @Override
  public Codec<T> in(int format) {
    return byFormat.get(format - Format.FIRST_ROLLING);
  }

  public byte[] encode(T value, int format) {
    return written(value, format).finish();
  }

  /** As {@link #encode}, with its large arrays yet to be copied. */
  public ByteWriter written(T value, int format) {
    ByteWriter out = begin(new ByteWriter(), format);
    in(format).write(out, value);
    return out;
  }

  /** Writes what comes before a frame's tag. */
  public static ByteWriter begin(ByteWriter out, int format) {
    return format == Format.FIRST_ROLLING ? out : out.int8(MARK).int8(format);
  }

  @Override
  public T decode(ByteSlice frame) {
    return decode(frame, Format.CURRENT);
  }

  /** Refuses a frame in a later format than was agreed. */
  public T decode(ByteSlice frame, int agreed) {
    if (!isMarked(frame)) {
      return super.decode(frame);
    }
    int format = formatOf(frame);
    int newest = Math.min(agreed, Format.CURRENT);
    if (format <= Format.FIRST_ROLLING || format > newest) {
      throw new MalformedException("it is marked as format " + format + ", not as " + newest);
    }
    return in(format).decode(unmarked(frame));
  }

  @Override
  Class<?> kindOf(byte[] bytes, int from, int length) {
    int mark = isMarked(bytes, from, length) ? MARK_BYTES : 0;
    return super.kindOf(bytes, from + mark, length - mark);
  }

  public static int formatOf(ByteSlice frame) {
    return isMarked(frame) ? frame.bytes()[frame.from() + 1] & 0xFF : Format.FIRST_ROLLING;
  }

  /** For a client's format, as another node passes it on. */
  public static int requireSpoken(int format) {
    if (format < Format.FIRST_ROLLING || format > Format.CURRENT) {
      throw new MalformedException("no frame is sent in format " + format);
    }
    return format;
  }

  private static boolean isMarked(ByteSlice frame) {
    return isMarked(frame.bytes(), frame.from(), frame.length());
  }

  private static boolean isMarked(byte[] bytes, int from, int length) {
    return length >= MARK_BYTES && bytes[from] == (byte) MARK;
  }

  private static ByteSlice unmarked(ByteSlice frame) {
    return new ByteSlice(frame.bytes(), frame.from() + MARK_BYTES, frame.length() - MARK_BYTES);
  }
}
