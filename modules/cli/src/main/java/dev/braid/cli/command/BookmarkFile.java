package dev.braid.cli.command;

import dev.braid.history.Bookmark;
import dev.braid.history.Offsets;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;

/**
 * A bookmark in a file, with the options that it is for. A checksum, a zero and the format come
 * first. Format 4 has only the checksum, and then the count of options, which is never zero.
 */
record BookmarkFile(Path file, List<String> options) {
  private static final int FIRST_MARKED = 5;
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private record Saved(List<String> options, Bookmark.Image bookmark) {}

  /** Empty if the file is missing or empty, as one from {@code mktemp} is. */
  Optional<Bookmark> read() throws IOException {
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (bytes.length == 0) {
      return Optional.empty();
    } else if (!Checksum.isStamped(bytes, 0, bytes.length)) {
      throw new IllegalArgumentException(file + " is not a bookmark, or is damaged");
    }
    boolean isMarked = bytes.length > Integer.BYTES + 1 && bytes[Integer.BYTES] == 0;
    int format = isMarked ? bytes[Integer.BYTES + 1] : Format.FIRST_ROLLING;
    int from = Integer.BYTES + (isMarked ? 2 : 0);
    if (!Format.isKnown(format)) {
      throw new IllegalArgumentException(
          file + " is in format " + format + ", which needs a later release");
    }
    Saved saved = CODEC.in(format).readToEnd(new ByteReader(bytes, from, bytes.length - from));
    if (!saved.options.equals(options)) {
      throw new IllegalArgumentException(
          file + " is the bookmark of another read: " + String.join(" ", saved.options));
    }
    Bookmark bookmark = new Bookmark(saved.bookmark);
    if (!isMarked
        && bookmark.droppedMillis() > 0
        && saved.bookmark.given().stream().anyMatch(it -> it.offset() == Offsets.FINISHED)) {
      bookmark.noteSkippedLanes();
    }
    return Optional.of(bookmark);
  }

  void write(Bookmark.Image bookmark) {
    Saved saved = new Saved(options, bookmark);
    int format = CODEC.oldestFormatFor(saved, FIRST_MARKED);
    ByteWriter out = new ByteWriter().int32(0).int8(0).int8(format);
    CODEC.in(format).write(out, saved);
    try {
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        throw new IllegalArgumentException(file + " is not a plain file");
      }
      Path next = Files.createTempFile(file.toAbsolutePath().getParent(), ".bookmark", "");
      Files.write(next, Checksum.stamp(out.finish()), StandardOpenOption.SYNC);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel folder = FileChannel.open(next.getParent())) {
        folder.force(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
