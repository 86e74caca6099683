package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** Loses every append until it is up. Then it is a lane, and notes the values that it stores. */
final class LaneConnection implements Connection {
  static final long LANE = Ids.of(1, 1);

  private final FakeHost fake;
  final List<String> appended = new ArrayList<>();
  Listener listener;
  boolean isUp;
  private long next;

  /** What its next send throws, if anything. */
  Error error;

  LaneConnection(FakeHost fake) {
    this.fake = fake;
  }

  Connection dial(Address address, Listener dialler) {
    listener = dialler;
    return this;
  }

  void answer(Reply reply) {
    listener.onFrame(this, Reply.CODEC.encode(reply));
  }

  @Override
  public void send(byte[] frame) {
    Error thrown = error;
    error = null;
    if (thrown != null) {
      throw thrown;
    }
    if (isUp && Request.CODEC.decode(frame) instanceof Request.Appends appends) {
      for (AppendsReader each = appends.reader(); each.next(); ) {
        save(each);
      }
    }
  }

  private void save(AppendsReader append) {
    if (append.sequence() == Math.max(next, append.floor())) {
      var message = Records.message(append.bytes(), append.recordAt(), append.recordLength());
      appended.add(new String(message.value(), UTF_8));
      next = append.sequence() + 1;
      Reply saved = Reply.Acks.of(LANE, append.sequence(), append.digest(), false);
      fake.execute(() -> answer(saved));
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void expedite() {}

  @Override
  public void close() {}
}
