package dev.braid.cli.command;

import dev.braid.history.Bookmark;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;

/** A bookmark in a file, with the options that it is for. */
record BookmarkFile(Path file, List<String> options) {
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
    Saved saved =
        CODEC.readToEnd(new ByteReader(bytes, Integer.BYTES, bytes.length - Integer.BYTES));
    if (!saved.options.equals(options)) {
      throw new IllegalArgumentException(
          file + " is the bookmark of another read: " + String.join(" ", saved.options));
    }
    return Optional.of(new Bookmark(saved.bookmark));
  }

  void write(Bookmark.Image bookmark) {
    ByteWriter out = new ByteWriter().int32(0);
    CODEC.write(out, new Saved(options, bookmark));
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
