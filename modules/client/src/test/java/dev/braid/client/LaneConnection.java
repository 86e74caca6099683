package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;

/** Loses every append until it is up. Then it is a lane, and notes the values that it stores. */
final class LaneConnection implements Connection {
  static final long LANE = Ids.of(1, 1);

  private final FakeHost fake;
  final List<String> appended = new ArrayList<>();
  final List<Request.Appends> frames = new ArrayList<>();
  Listener listener;
  boolean isUp;
  boolean saysBusy;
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

  /** A producer that has its map, and has been welcomed. */
  Producer connect(ProducerOptions options) {
    Host host = new Host(fake, this::dial, new Random(1));
    Contact contact = new Contact(List.of(FakeProducers.SEED), "");
    Producer producer =
        new BufferedProducer(
            host, new MapFetcher(host, contact), contact, "t", 1, options, new HashSet<>());
    fake.runTasks();
    Routes routes =
        new Routes(
            List.of(new Routes.ToLane(LANE, 0, Range.ALL)),
            List.of(new Routes.ToLog(1, 1, 1, List.of(1))),
            List.of(new Routes.ToNode(1, FakeProducers.SEED)));
    answer(new Reply.Answer(1, new Result.TopicMap(1, 1, List.of(), routes)));
    answer(new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, 1, 0, 0));
    return producer;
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
    if (Request.CODEC.decode(frame) instanceof Request.Appends appends) {
      frames.add(appends);
      for (AppendsReader each = appends.reader(); isUp && each.next(); ) {
        save(each);
      }
    }
  }

  private void save(AppendsReader append) {
    if (append.sequence() == Math.max(next, append.floor())) {
      var message = Records.message(append.bytes(), append.recordAt(), append.recordLength());
      appended.add(new String(message.value(), UTF_8));
      next = append.sequence() + 1;
      Reply saved = Reply.Acks.of(LANE, append.sequence(), append.digest(), saysBusy);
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
