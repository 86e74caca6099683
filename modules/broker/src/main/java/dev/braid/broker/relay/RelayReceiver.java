package dev.braid.broker.relay;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.PeerMessage.Relayed;
import dev.braid.broker.cluster.PeerMessage.RelayedBack;
import dev.braid.broker.cluster.PeerMessage.RelayedBack.ToClient;
import dev.braid.protocol.codec.FrameCodec;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The receiving end of a relay's {@link RelaySender}. One turn's answers go back in one frame. That
 * also reports how much has been read, which makes room in the relay's window and shows that this
 * node is alive.
 */
public final class RelayReceiver {
  /** The way back to the relay. */
  record Way(Consumer<RelayedBack> answers, BooleanSupplier isWritable, Executor inTurn) {}

  /** It reports what it has read after this much, or after so long with no answer to send. */
  static final int REPORTED_WEIGHT = 32 << 10;

  private static final long QUIET_NANOS = 4 * Clock.MILLISECOND;

  /** For a busy relay it waits this much longer, by when there are usually answers. */
  static final long BUSY_QUIET_NANOS = 20 * Clock.MILLISECOND;

  /** What a request costs beyond its bytes. */
  private static final int REQUEST_WEIGHT = 256;

  private static final int FULL_REPLY_BYTES = 16 << 10;

  private final String principal;
  private final Loop loop;
  private final Way way;
  private final IntSupplier ownClients;
  private final BiConsumer<Client, Request> handler;
  private final Runnable sendReplies = this::sendReplies;
  private List<ToClient> replies = new ArrayList<>();
  private int replyBytes;
  private int takenWeight;
  private int waitedMillis;
  private long reportAt;
  private boolean reportDue;

  RelayReceiver(
      String principal,
      Loop loop,
      Way way,
      IntSupplier ownClients,
      BiConsumer<Client, Request> handler) {
    this.principal = principal;
    this.loop = loop;
    this.way = way;
    this.ownClients = ownClients;
    this.handler = handler;
  }

  static int weigh(Relayed.FromClient request) {
    return REQUEST_WEIGHT + request.frame().length() + 3 * request.name().length();
  }

  public void onRelayed(Relayed relayed) {
    waitedMillis = relayed.waitedMillis();
    if (takenWeight == 0) {
      reportAt = loop.nanos() + QUIET_NANOS + (relayed.busy() ? BUSY_QUIET_NANOS : 0);
    }
    for (Relayed.FromClient request : relayed.requests()) {
      takenWeight += weigh(request);
      handle(request);
    }
    if (takenWeight >= REPORTED_WEIGHT) {
      send();
    } else if (!reportDue) {
      report();
    }
  }

  private void handle(Relayed.FromClient request) {
    Client client = new RelayedClient(request);
    try {
      handler.accept(client, Request.CODEC.decode(request.frame(), request.format()));
    } catch (MalformedException e) {
      // The fault is the client's, and must not cost the relay its connection.
      client.send(
          new Reply.Goodbye(
              new Problem(Problem.Code.MALFORMED, "a malformed frame: " + e.getMessage())));
    }
  }

  private void report() {
    reportDue = takenWeight > 0 && loop.nanos() < reportAt;
    if (reportDue) {
      loop.schedule(reportAt - loop.nanos(), this::report);
    } else if (takenWeight > 0) {
      send();
    }
  }

  private void add(ToClient reply) {
    if (replyBytes + reply.frame().length > FULL_REPLY_BYTES) {
      sendReplies();
    }
    if (replies.isEmpty()) {
      loop.execute(sendReplies);
    }
    replies.add(reply);
    replyBytes += reply.frame().length;
  }

  private void sendReplies() {
    if (!replies.isEmpty()) {
      send();
    }
  }

  private void send() {
    way.answers.accept(new RelayedBack(takenWeight, ownClients.getAsInt(), replies));
    replies = new ArrayList<>();
    replyBytes = 0;
    takenWeight = 0;
  }

  private final class RelayedClient implements Client {
    private final long id;
    private final int format;
    private final long rowKey;
    private final String name;

    RelayedClient(Relayed.FromClient request) {
      this.rowKey = request.rowKey();
      this.format = FrameCodec.requireSpoken(request.format());
      this.id = request.client();
      this.name = request.name();
    }

    @Override
    public String principal() {
      return principal;
    }

    @Override
    public String claimedName() {
      return name;
    }

    @Override
    public void send(Reply reply) {
      add(new ToClient(id, Reply.CODEC.encode(reply, format)));
    }

    @Override
    public long rowKey() {
      return rowKey;
    }

    @Override
    public int relayMillis() {
      return waitedMillis;
    }

    @Override
    public boolean isWritable() {
      return way.isWritable.getAsBoolean();
    }

    @Override
    public void runInTurn(Runnable work) {
      way.inTurn.execute(work);
    }
  }
}
