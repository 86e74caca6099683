package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private static final MessageId ID = new MessageId(0x0102030405060708L, 5);
  private static final Message MESSAGE =
      new Message("k", "s", Map.of("h", new byte[] {1}), new byte[] {'h', 'i'});

  @Provide
  Arbitrary<Message> messages() {
    Arbitrary<String> text = Arbitraries.strings().withCharRange('\0', '\ud7ff').ofMaxLength(40);
    Arbitrary<byte[]> bytes = Arbitraries.bytes().array(byte[].class).ofMaxSize(200);
    return Combinators.combine(text, text, Arbitraries.maps(text, bytes).ofMaxSize(3), bytes)
        .as(Message::new);
  }

  @Test
  void theBrokerRefusesAKeyThatTheClientWouldNotHaveEncoded() {
    ByteWriter out =
        new ByteWriter().int32(0).int64(1).varint(0).bytes(new byte[Limits.KEY_BYTES + 1]);
    byte[] record = Checksum.stamp(out.bytes(new byte[0]).varint(0).bytes(new byte[0]).finish());
    assertThatThrownBy(() -> Records.validate(record)).hasMessageContaining("1025 bytes in a key");
  }

  @Test
  void theFormIsPinned() {
    String hex = "c61697db 0102030405060708 0a 026b 0273 02 0268 0201 046869";
    assertThat(HexFormat.of().formatHex(Records.encode(ID, MESSAGE)))
        .isEqualTo(hex.replace(" ", ""));
  }

  /** A ledger has booked stored messages under these. */
  @Test
  void idsArePinned() {
    byte[] salted = Records.encode(ID.producer(), ID.counter(), 64, MESSAGE);
    assertThat(HexFormat.of().formatHex(salted, 4, salted.length))
        .isEqualTo("0102030405060708 0a 8101 026b 0273 02 0268 0201 046869".replace(" ", ""));
    assertThat(idOf(salted)).hasToString("102030405060708-5-ca798ea221724971");
    assertThat(idOf(Records.encode(ID, MESSAGE))).hasToString("102030405060708-5");
  }

  @Property(tries = 300)
  void aSaltChangesOnlyTheFingerprint(
      @ForAll("messages") Message message, @ForAll long counter, @ForAll long nanos) {
    byte[] record = Records.encode(7, counter, nanos, message);
    Records.validate(record);
    MessageId id = idOf(record);
    assertThat(id).isEqualTo(new MessageId(7, counter, id.fingerprint()));
    assertThat(id).isNotEqualTo(idOf(Records.encode(7, counter, nanos + 1, message)));
    assertThat(MessageId.parse(id.toString())).isEqualTo(id);
    assertThat(Records.message(record, 0, record.length))
        .usingRecursiveComparison()
        .isEqualTo(message);
    assertThat(Records.position(record, 0, record.length))
        .isEqualTo(Position.of(message.key(), message.subKey()));
  }

  private static MessageId idOf(byte[] record) {
    return Records.id(record, 0, record.length);
  }

  @Property(tries = 300)
  void aRecordIsReadBackFromTheMiddleOfAnArray(
      @ForAll("messages") Message message, @ForAll long producer, @ForAll long counter) {
    byte[] record = Records.encode(new MessageId(producer, counter), message);
    Records.validate(record);
    byte[] padded = new ByteWriter().int32(-1).raw(record, 0, record.length).int32(-1).finish();
    assertThat(Records.id(padded, 4, record.length)).isEqualTo(new MessageId(producer, counter));
    assertThat(Records.producer(padded, 4)).isEqualTo(producer);
    assertThat(Records.message(padded, 4, record.length))
        .usingRecursiveComparison()
        .isEqualTo(message);
    assertThat(Records.position(padded, 4, record.length))
        .isEqualTo(Position.of(message.key(), message.subKey()));
  }

  @Test
  void everyFlippedBitIsNoticedByTheBrokerAndByTheWorker() {
    for (int bit = 0; bit < 8 * Records.encode(ID, MESSAGE).length; bit++) {
      byte[] record = Records.encode(ID, MESSAGE);
      record[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> Records.validate(record)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(pageOf(record)::deliveries).hasMessageContaining("offset 102 is damaged");
    }
  }

  @Test
  void aGoodChecksumDoesNotExcuseABadShape() {
    byte[] record = Records.encode(ID, MESSAGE);
    for (int length = 4; length <= record.length + 1; length++) {
      if (length != record.length) {
        byte[] misshapen = Checksum.stamp(Arrays.copyOf(record, length));
        assertThatThrownBy(() -> Records.validate(misshapen))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void aPageGivesEachMessageItsOffsetAndTime() {
    assertThat(pageOf(Records.encode(ID, MESSAGE)).deliveries())
        .singleElement()
        .usingRecursiveComparison()
        .isEqualTo(new Delivery(ID, MESSAGE, 7, 102, 1000, 1, 1000));
  }

  @Test
  void aMessageAtEveryLimitIsAccepted() {
    String key = "k".repeat(Limits.KEY_BYTES);
    Map<String, byte[]> headers = headers(Limits.HEADERS, 1024);
    int rest = Limits.MESSAGE_BYTES - 2 * Limits.KEY_BYTES - Limits.HEADERS * 2 * 1024;
    Records.validate(
        Records.encode(
            new MessageId(-1, Long.MIN_VALUE), new Message(key, key, headers, new byte[rest])));
  }

  @Test
  void aMessageOverAnyLimitIsRefused() {
    byte[] empty = new byte[0];
    refused(Message.of("k", "", new byte[Limits.MESSAGE_BYTES]), "bytes in a message");
    refused(Message.of("é".repeat(Limits.KEY_BYTES / 2 + 1), "", empty), "bytes in a key");
    refused(Message.of("", "s".repeat(Limits.KEY_BYTES + 1), empty), "sub-key");
    refused(new Message("", "", headers(Limits.HEADERS + 1, 4), empty), "headers");
    refused(new Message("", "", headers(1, Limits.MESSAGE_BYTES), empty), "bytes in a message");
  }

  private static void refused(Message message, String reason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Records.encode(ID, message))
        .withMessageContaining(reason);
  }

  private static Map<String, byte[]> headers(int count, int bytes) {
    Map<String, byte[]> headers = new HashMap<>();
    for (int i = 0; i < count; i++) {
      headers.put(String.format("%0" + bytes + "d", i), new byte[bytes]);
    }
    return headers;
  }

  private static Page pageOf(byte[] record) {
    return new Page(7, 100, 103, new ByteWriter().varint(2).varint(1000).bytes(record).finish());
  }
}
