import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** braid java Ratios.java STEM: what zstd leaves of the plain segment STEM.log and STEM.index. */
public class Ratios {
  public static void main(String[] args) throws Exception {
    byte[] log = Files.readAllBytes(Path.of(args[0] + ".log"));
    byte[] index = Files.readAllBytes(Path.of(args[0] + ".index"));
    int messages = index.length / 24;
    List<byte[]> entries = new ArrayList<>();
    for (int at = 0; at < log.length; at += entries.getLast().length) {
      entries.add(Arrays.copyOfRange(log, at, at + ByteBuffer.wrap(log).getInt(at + 4)));
    }
    System.out.printf(
        "%d messages of %d bytes, in entries of %d%n",
        messages, log.length / messages, log.length / entries.size());
    report("entries", entries, 1, messages);
    for (int level : new int[] {-1, 1, 3, 9}) {
      report("64 KB", cut(log, 64 << 10), level, messages);
    }
    report("16 KB", cut(log, 16 << 10), 1, messages);
    report("256 KB", cut(log, 256 << 10), 1, messages);
    report("the index", cut(index, 64 << 10), 1, messages);
  }

  static List<byte[]> cut(byte[] bytes, int size) {
    List<byte[]> pieces = new ArrayList<>();
    for (int at = 0; at < bytes.length; at += size) {
      pieces.add(Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + size)));
    }
    return pieces;
  }

  static void report(String what, List<byte[]> pieces, int level, double messages) {
    long began = System.nanoTime();
    List<byte[]> packed = pieces.stream().map(it -> Zstd.compress(it, level)).toList();
    long middle = System.nanoTime();
    packed.forEach(Zstd::decompress);
    System.out.printf(
        "%s, level %d: %.1f bytes a message, %.2f us to pack, %.2f to unpack%n",
        what,
        level,
        packed.stream().mapToLong(it -> it.length).sum() / messages,
        (middle - began) / messages / 1e3,
        (System.nanoTime() - middle) / messages / 1e3);
  }
}
