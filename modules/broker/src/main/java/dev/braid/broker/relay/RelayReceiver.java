package dev.braid.broker.relay;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The receiving end of a relay's {@link RelaySender}. It reports how much it has read, which makes
 * room in the relay's window and shows that this node is alive.
 */
public final class RelayReceiver {
  /** It reports what it has read after this much, or after so long with no answer to send. */
  static final int REPORTED_WEIGHT = 32 << 10;

  private static final long QUIET_NANOS = 4 * Clock.MILLISECOND;

  /** What a request costs beyond its bytes. */
  private static final int REQUEST_WEIGHT = 256;

  private final Loop loop;
  private final Consumer<PeerMessage.OfRelay> answers;
  private final BooleanSupplier isWritable;
  private final Executor inTurn;
  private final BiConsumer<Client, Request> handler;
  private int takenWeight;
  private long spokeAt;
  private boolean reportDue;

  public RelayReceiver(Loop loop, Connection connection, BiConsumer<Client, Request> handler) {
    this(
        loop,
        it -> connection.send(PeerMessage.CODEC.encode(it)),
        connection::isWritable,
        connection::runInTurn,
        handler);
  }

  private RelayReceiver(
      Loop loop,
      Consumer<PeerMessage.OfRelay> answers,
      BooleanSupplier isWritable,
      Executor inTurn,
      BiConsumer<Client, Request> handler) {
    this.loop = loop;
    this.answers = answers;
    this.isWritable = isWritable;
    this.inTurn = inTurn;
    this.handler = handler;
  }

  /** For one request that came on a peer's usual connection, and is answered the same way. */
  static RelayReceiver ofDetour(
      NodeContext node,
      int relay,
      PeerMessage.Detoured request,
      BiConsumer<Client, Request> handler) {
    return new RelayReceiver(
        node.loop(),
        it ->
            node.peers()
                .send(relay, new PeerMessage.Detoured(request.principal(), request.outlet(), it)),
        () -> node.peers().isOpenTo(relay),
        Runnable::run,
        handler);
  }

  static int weigh(PeerMessage.Relayed relayed) {
    return REQUEST_WEIGHT + relayed.request().length;
  }

  public void onRelayed(PeerMessage.Relayed relayed) {
    takenWeight += weigh(relayed);
    if (takenWeight >= REPORTED_WEIGHT) {
      send(new PeerMessage.Taken(takenWeight));
    } else if (!reportDue) {
      reportDue = true;
      loop.schedule(QUIET_NANOS, this::report);
    }
    Client client = new RelayedClient(relayed.client());
    try {
      handler.accept(client, Request.CODEC.decode(relayed.request()));
    } catch (MalformedException e) {
      // The fault is the client's, and must not cost the relay its connection.
      client.send(
          new Reply.Goodbye(
              new Problem(Problem.Code.MALFORMED, "a malformed frame: " + e.getMessage())));
    }
  }

  private void report() {
    long quiet = loop.nanos() - spokeAt;
    reportDue = takenWeight > 0 && quiet < QUIET_NANOS;
    if (reportDue) {
      loop.schedule(QUIET_NANOS - quiet, this::report);
    } else if (takenWeight > 0) {
      send(new PeerMessage.Taken(takenWeight));
    }
  }

  private void send(PeerMessage.OfRelay message) {
    spokeAt = loop.nanos();
    takenWeight = 0;
    answers.accept(message);
  }

  private final class RelayedClient implements Client {
    private final long id;

    RelayedClient(long id) {
      this.id = id;
    }

    @Override
    public void send(Reply reply) {
      RelayReceiver.this.send(
          new PeerMessage.RelayedBack(id, Reply.CODEC.encode(reply), takenWeight));
    }

    @Override
    public boolean isWritable() {
      return isWritable.getAsBoolean();
    }

    @Override
    public void runInTurn(Runnable work) {
      inTurn.execute(work);
    }
  }
}
