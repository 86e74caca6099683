package dev.braid.broker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.LogClock;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lane.UnreadableException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Files;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ScanTest {
  private final byte[] debit = record(1);
  private final byte[] credit = record(2);

  @Test
  void anIntactRecordInAnothersPlaceIsDamage() {
    assertThat(credit).hasSameSizeAs(debit);
    assertThat(read(debit, credit).orElseThrow().deliveries()).hasSize(2);
    assertThat(read(debit, debit)).isEmpty();
    assertThat(read(credit, debit)).isEmpty();
  }

  private static byte[] record(int counter) {
    return Records.encode(
        new MessageId(7, counter), new Message("merchant", "order", Map.of(), new byte[100]));
  }

  /** Indexes the debit and then the credit, and reads them from a file that holds these. */
  private Optional<Page> read(byte[] first, byte[] second) {
    Run run = new Run(1, 0, 0, LogClock.ZERO);
    long position = Records.position(debit, 0, debit.length);
    run.add(position, 0, debit.length, LogClock.ZERO, Records.checksum(debit, 0));
    run.add(position, debit.length, credit.length, LogClock.ZERO, Records.checksum(credit, 0));
    byte[] file = ByteBuffer.allocate(2 * debit.length).put(first).put(second).array();
    try {
      PageRequest request = PageRequest.onePage(1, Range.ALL, 0, 2, 0);
      return Optional.of(new Scan(run, 0, 2).fromDisk(request, new OneFile(file)).first());
    } catch (UnreadableException damaged) {
      return Optional.empty();
    }
  }

  private record OneFile(byte[] bytes) implements Files {
    @Override
    public List<String> list() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size(String file) {
      return bytes.length;
    }

    @Override
    public boolean read(String file, long at, byte[] into, int from, int length) {
      System.arraycopy(bytes, (int) at, into, from, length);
      return true;
    }

    @Override
    public void settle(String file) {}
  }
}
