package dev.braid.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ByteWriterTest {
  /** Long arrays are borrowed, and take their places among the rest only at the end. */
  @Property
  void itWritesWhatAStreamWould(@ForAll long seed) {
    Random random = new Random(seed);
    ByteWriter out = new ByteWriter(random.nextInt(100));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (int writes = random.nextInt(12); writes > 0; writes--) {
      byte[] value = new byte[random.nextInt(300)];
      random.nextBytes(value);
      if (random.nextBoolean()) {
        out.bytes(value);
        stream.writeBytes(new ByteWriter().varint(value.length).finish());
      } else {
        out.raw(value, 0, value.length);
      }
      stream.writeBytes(value);
      assertThat(out.size()).isEqualTo(stream.size());
    }
    assertThat(out.finish()).isEqualTo(stream.toByteArray());
  }
}
