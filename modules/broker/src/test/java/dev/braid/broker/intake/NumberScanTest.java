package dev.braid.broker.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.Comparison;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import org.junit.jupiter.api.Test;

class NumberScanTest {
  private static final long LANE = 1;
  private static final long PRODUCER = 7;

  @Test
  void aRowThatRetentionDropsInTheMiddleOfAWindowIsNotSuspected() {
    NumberScan scan = new NumberScan(LANE, Range.ALL, PRODUCER);
    scan.onPage(new Page(LANE, 100, 100, new byte[0]), 0);
    byte[] record = Records.encodeNumbered(PRODUCER, 1, Message.of("shop", "order", new byte[0]));
    ByteWriter first = new ByteWriter(64).varint(0).varint(0).varint(record.length);
    scan.onPage(new Page(LANE, 0, 1, first.raw(record, 0, record.length).finish()), 0);
    scan.onPage(new Page(LANE, 60, 100, new byte[0]), 0);

    assertThat(scan.mustReadFor(50, false)).isFalse();
    assertThat(scan.compare(50, 0, false)).isEqualTo(Comparison.UNKNOWN);
  }
}
