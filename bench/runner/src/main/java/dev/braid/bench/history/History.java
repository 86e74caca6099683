package dev.braid.bench.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the clients of a run recorded, read one shard at a time. */
public final class History {
  public static final int SHARDS = 256;
  static final String SUFFIX = ".history";

  private record Extent(long at, int length) {}

  /** For each file, and each shard, where its blocks lie. */
  private final Map<Path, Map<Integer, List<Extent>>> files = new TreeMap<>();

  public History(List<Path> folders) throws IOException {
    for (Path folder : folders) {
      try (Stream<Path> found = Files.walk(folder)) {
        for (Path file :
            found
                .filter(path -> path.toString().endsWith(SUFFIX) && Files.isRegularFile(path))
                .toList()) {
          files.put(file, index(file));
        }
      }
    }
  }

  private static Map<Integer, List<Extent>> index(Path file) throws IOException {
    Map<Integer, List<Extent>> shards = new HashMap<>();
    try (FileChannel in = FileChannel.open(file)) {
      ByteBuffer header = ByteBuffer.allocate(8);
      for (long at = 0, size = in.size(); at < size; at += 8 + header.getInt(4)) {
        if (in.read(header.clear(), at) < 8
            || header.getInt(4) < 0
            || at + 8 + header.getInt(4) > size) {
          throw new IOException(file + " is cut short or damaged at byte " + at);
        }
        shards
            .computeIfAbsent(header.getInt(0), _ -> new ArrayList<>())
            .add(new Extent(at + 4, 4 + header.getInt(4)));
      }
    }
    return shards;
  }

  /** A shard's blocks, each after its length. */
  public byte[] shard(int shard) {
    ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    files.forEach(
        (file, shards) -> {
          try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            for (Extent extent : shards.getOrDefault(shard, List.of())) {
              byte[] block = new byte[extent.length()];
              in.seek(extent.at());
              in.readFully(block);
              blocks.writeBytes(block);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return blocks.toByteArray();
  }

  /** Decodes what {@link #shard} returned, here or on another machine. */
  public static void read(byte[] shard, Consumer<Send> sends, Consumer<Sighting> sightings) {
    ByteBuffer blocks = ByteBuffer.wrap(shard);
    while (blocks.hasRemaining()) {
      int length = blocks.getInt();
      new Block(blocks.slice(blocks.position(), length)).read(sends, sightings);
      blocks.position(blocks.position() + length);
    }
  }
}
