package dev.braid.broker.lane;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.Scan;
import dev.braid.fuzz.Corpus;
import dev.braid.fuzz.Decoders;
import dev.braid.fuzz.FixedFiles;
import dev.braid.log.Segment;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.provider.ArgumentsSource;

class LaneFuzzTest {
  private static final int MESSAGES = 4;

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void batch(byte[] body) {
    ByteWriter out = new ByteWriter().raw(new byte[Entry.HEADER_BYTES], 0, Entry.HEADER_BYTES);
    byte[] frame = out.raw(body, 0, body.length).finish();
    try {
      Batch.read(
          frame,
          Format.CURRENT,
          new Batch.Visitor() {
            @Override
            public void onClock(LogClock clock) {}

            @Override
            public void onAppend(Batch.Sequenced append, int at, int length) {
              assertThat(at + length).isBetween(Entry.HEADER_BYTES, frame.length);
            }

            @Override
            public void onNumbered(Batch.Numbered append, int at, int length) {
              assertThat(at + length).isBetween(Entry.HEADER_BYTES, frame.length);
            }

            @Override
            public void onCommand(Command command) {
              Decoders.refusesOrRoundTrips(Command.CODEC, Command.CODEC.encode(command));
            }
          });
    } catch (MalformedException refused) {
      // The one failure that a decoder is allowed.
    }
  }

  /** Pairs of bytes say where to damage an index or its segment. A read is right, or is refused. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void index(byte[] damage) {
    Run run = new Run(1, 0, 0, LogClock.ZERO);
    ByteWriter records = new ByteWriter();
    for (int i = 0; i < MESSAGES; i++) {
      byte[] record =
          Records.encode(new MessageId(1, i), Message.of("k", "s" + i % 2, new byte[3]));
      run.add(
          Records.position(record, 0, record.length),
          records.size(),
          record.length,
          new LogClock(i, i),
          Records.checksum(record, 0));
      records.raw(record, 0, record.length);
    }
    ByteWriter written = new ByteWriter();
    IndexFile.encode(1, List.of(run.close(1, List.of())))
        .forEach(it -> written.raw(it, 0, it.length));
    byte[] index = written.finish();
    byte[] segment = records.finish();
    byte[] sound = read(index, segment).orElseThrow();

    for (int i = 0; i + 1 < damage.length; i += 2) {
      byte[] file = damage[i] < 0 ? index : segment;
      file[(damage[i] & 0x7F) * (1 + i / 2 % 2) % file.length] ^= damage[i + 1];
    }
    read(index, segment).ifPresent(items -> assertThat(items).isEqualTo(sound));
  }

  private static Optional<byte[]> read(byte[] index, byte[] segment) {
    FixedFiles files =
        new FixedFiles(Map.of(Segment.indexFile(1), index, Segment.logFile(1), segment));
    try {
      Segment closed = new Segment(1, 1, false, segment.length, 0, index.length, 0);
      Scan scan = new Scan(new IndexFile(files, closed).find(1, 1), 0, MESSAGES);
      return Optional.of(
          scan.fromDisk(PageRequest.onePage(1, Range.ALL, 0, MESSAGES, 0), files).first().items());
    } catch (UnreadableException refused) {
      return Optional.empty();
    }
  }
}
