package dev.braid.gateway.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.gateway.Caller;
import dev.braid.gateway.GatewayThread;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.wire.Problem;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;

/**
 * What both calls share: the stream's memory, its caller's credentials and its one end. It reads a
 * request only when a subclass asks for one, so HTTP/2 pushes back on the client.
 */
abstract class ServerStream<Q, R> extends ServerCall.Listener<Q> {
  record Origin(Caller caller, GatewayThread thread) {}

  /** For finding the topic. It is short, since another gateway may do better. */
  static final long START_NANOS = 5 * Clock.SECOND;

  static final Status STOPPING = Status.UNAVAILABLE.withDescription("this gateway is stopping");

  /** Its window, and an allowance for its lane map and its connections to nodes. */
  private static final int STREAM_BYTES = GrpcServer.WINDOW_BYTES + (16 << 10);

  private static final int NAME_BYTES = 200;
  private static final long TICK_NANOS = 250 * Clock.MILLISECOND;

  final Caller caller;
  final Host host;
  final Loop loop;

  private final ServerCall<Q, R> call;
  private final MemoryAccount memory;
  private Runnable onReleased = () -> {};
  private long chargedBytes;
  private long partialBytes;
  private long bytesAfterEnd;
  private boolean ended;

  /** The stream is about to be ended. More bytes may be read before that task runs. */
  private boolean outOfMemory;

  /** Its producer or worker is asking for the topic, on a connection that cannot be cancelled. */
  boolean starting;

  ServerStream(ServerCall<Q, R> call, Origin origin) {
    this.call = call;
    this.caller = origin.caller();
    this.host = origin.thread().host();
    this.loop = host.loop();
    this.memory = origin.thread().memoryOf(caller);
  }

  /** Throws {@link IllegalArgumentException} if the request breaks the protocol. */
  abstract void onRequest(Q request);

  abstract void onTick();

  /** Called once, to stop the producer or worker. */
  abstract void onEnded();

  /** The gateway is stopping. */
  abstract void drain();

  final void start(Runnable onAdmitted, Runnable onReleased) {
    if (reserve(STREAM_BYTES)) {
      this.onReleased = onReleased;
      onAdmitted.run();
      PartialRequest.listen(this::onPartialRequest);
      call.sendHeaders(new Metadata());
      readNext();
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    if (!ended && !caller.isAuthenticated()) {
      end(Status.UNAUTHENTICATED.withDescription("the caller's credentials have been revoked"));
    } else if (!ended) {
      onTick();
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  /**
   * A small request is always read, so that a stream that was admitted can make progress.
   *
   * <p>gRPC reads on until a stream's status is written, which a client can prevent. So one that
   * sends over a window after its end is reset, and throwing here is the only way to do that.
   */
  private void onPartialRequest(long bytes) {
    bytesAfterEnd += ended || outOfMemory ? bytes : 0;
    if (bytesAfterEnd > GrpcServer.WINDOW_BYTES) {
      throw Status.UNAVAILABLE.withDescription("the stream has ended").asRuntimeException();
    }
    partialBytes += bytes;
    charge(bytes);
    if (!outOfMemory && partialBytes > GrpcServer.WINDOW_BYTES && !hasRoom()) {
      outOfMemory = true;
      loop.execute(this::endForMemory); // Not from inside gRPC's decoder.
    }
  }

  @Override
  public final void onMessage(Q request) {
    charge(-partialBytes);
    partialBytes = 0;
    try {
      if (!ended) {
        onRequest(request);
      }
    } catch (IllegalArgumentException e) {
      end(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
  }

  final void readNext() {
    if (!ended) {
      call.request(1);
    }
  }

  /** False while the client is slow to read, and for good once the stream has ended. */
  final boolean isWritable() {
    return !ended && call.isReady();
  }

  final void send(R response) {
    if (!ended) {
      call.sendMessage(response);
    }
  }

  final boolean hasRoom() {
    return memory.hasRoom();
  }

  /** Negative to release. */
  final void charge(long bytes) {
    if (!ended) {
      chargedBytes += bytes;
      memory.charge(bytes);
    }
  }

  /** Charges the bytes, or else ends the stream. */
  final boolean reserve(long bytes) {
    if (bytes > 0 && !memory.hasRoomFor(bytes)) {
      endForMemory();
    }
    charge(bytes);
    return !ended;
  }

  private void endForMemory() {
    end(
        Status.RESOURCE_EXHAUSTED.withDescription(
            "this principal has used its share of the gateway's memory"));
  }

  final void end(Status status) {
    if (stop()) {
      call.close(status, new Metadata());
    }
  }

  private boolean stop() {
    if (ended) {
      return false;
    }
    ended = true;
    onEnded();
    return true;
  }

  /** Memory is released only here, since gRPC holds responses until the client has read them. */
  @Override
  public final void onCancel() {
    stop();
    if (starting) { // Or opening and cancelling streams would make connections without limit.
      chargedBytes -= STREAM_BYTES;
      loop.schedule(START_NANOS, () -> memory.release(STREAM_BYTES));
    }
    memory.release(chargedBytes);
    onReleased.run();
  }

  @Override
  public final void onComplete() {
    onCancel();
  }

  static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }

  static String name(String text, String field, int minBytes) {
    int bytes = text.getBytes(UTF_8).length;
    require(
        bytes >= minBytes && bytes <= NAME_BYTES,
        field + " must have " + minBytes + " to " + NAME_BYTES + " bytes");
    return text;
  }

  static Status statusOf(Problem problem) {
    Status status =
        switch (problem.code()) {
          case UNAVAILABLE, EXPIRED -> Status.UNAVAILABLE;
          case UNKNOWN_TOPIC, UNKNOWN_GROUP -> Status.NOT_FOUND;
          case DENIED -> Status.PERMISSION_DENIED;
          case INVALID, MALFORMED -> Status.INVALID_ARGUMENT;
          default -> Status.FAILED_PRECONDITION;
        };
    return status.withDescription(problem.message());
  }
}
