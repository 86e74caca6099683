import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** What the Java members share: their timeouts, and the judge's file. */
final class Lines {
  /** A client leaves a frozen node, and its group a dead member, only at these. */
  static final Map<String, String> TIMEOUTS =
      Map.of(
          "request.timeout.ms", "3000",
          "session.timeout.ms", "6000",
          "heartbeat.interval.ms", "500",
          "max.poll.interval.ms", "15000");

  private final FileOutputStream out;

  Lines(String file) {
    try {
      out = new FileOutputStream(file, true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void add(ConsumerRecord<byte[], byte[]> it) {
    byte[] subKey = it.headers().lastHeader("braid-sub-key").value();
    add(
        it.partition(),
        it.offset(),
        it.key(),
        subKey,
        it.value(),
        it.headers().lastHeader("braid-id").value());
  }

  /** In one write, since other members append too. */
  void add(int partition, long offset, byte[]... texts) {
    StringBuilder line = new StringBuilder(partition + " " + offset);
    for (byte[] text : texts) {
      line.append(' ').append(new String(text, UTF_8));
    }
    try {
      out.write(line.append('\n').toString().getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
