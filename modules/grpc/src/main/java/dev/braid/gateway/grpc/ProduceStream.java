package dev.braid.gateway.grpc;

import static java.util.Objects.requireNonNull;

import dev.braid.api.MessageId;
import dev.braid.api.SendException;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.gateway.Caller;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.gateway.grpc.v1.ProduceResponse;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Reply;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code Produce}, as one copy of a named producer. The client numbers its records and
 * the logs drop duplicates, so a stream that is stale or cut short needs no fencing.
 */
final class ProduceStream extends ServerStream<ProduceRequest, ProduceResponse> {
  private static final int RECORDS_PER_REQUEST = 1_000;
  private static final int UNACKNOWLEDGED_BYTES = 4 << 20;
  private static final long SEND_OVERHEAD_BYTES = 256;
  private static final long HEARTBEAT_NANOS = 9 * Clock.SECOND;

  /** A session's memory must outlast the client's retries, a request's age and the deadline. */
  private static final long SESSION_MEMORY_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private static final long REQUEST_AGE_NANOS = 60 * Clock.SECOND;
  private static final long DEADLINE_NANOS = 60 * Clock.SECOND;
  private static final String SESSION_PREFIX = "grpc-session/";

  private final ProduceResponse.Builder response = ProduceResponse.newBuilder();
  private final Runnable flush = this::flush;

  /** Null until the first request. */
  private @Nullable NamedProducerCore core;

  private long producerId;
  private long lastNumber = -1;
  private long respondedAt = loop.nanos();

  /** Charged for the records whose acknowledgements the client has not been sent. */
  private long unacknowledgedBytes;

  /** The part of that whose acknowledgements are in {@link #response}. */
  private long savedBytes;

  private boolean opened;
  private boolean paused;
  private boolean halfClosed;

  /** Why the core has failed its sends, or null. */
  private @Nullable Status failure;

  ProduceStream(ServerCall<ProduceRequest, ProduceResponse> call, Origin origin) {
    super(call, origin);
  }

  @Override
  void onRequest(ProduceRequest request) {
    require(request.hasOpen() == (core == null), "open must be in the first request, and no other");
    if (request.hasOpen()) {
      require(request.getRecordsCount() == 0, "open must be alone in its request");
      open(request.getOpen());
    } else if (request.getStamp() < loop.nanos() - REQUEST_AGE_NANOS) {
      end(Status.UNAVAILABLE.withDescription("the request's stamp is missing or too old"));
    } else {
      append(request.getRecordsList());
      paused = true;
      readIfThereIsRoom();
    }
  }

  private void open(ProduceRequest.Open open) {
    String topic = name(open.getTopic(), "topic", 1);
    String name =
        open.hasName()
            ? name(open.getName(), "name", 1)
            : SESSION_PREFIX + name(open.getSession(), "name or session", 1);
    long memoryMillis = open.hasName() ? Numbering.MAX_MEMORY_MILLIS : SESSION_MEMORY_MILLIS;
    Caller.Identity identity = caller.namedProducer(topic, name);
    producerId = identity.id();
    core = new NamedProducerCore(host, identity.bootstrap(), topic, 0, memoryMillis);
    starting = true;
    core.start(
        new MapFetcher(host, caller.bootstrap()),
        START_NANOS,
        problem -> {
          starting = false;
          problem.ifPresentOrElse(it -> end(statusOf(it)), this::onOpened);
        });
  }

  private void onOpened() {
    opened = true;
    response.setProducerId(Long.toHexString(producerId));
    respond();
    readNext();
  }

  /** Nothing of a request is sent unless all of it is valid. */
  private void append(List<ProduceRequest.Record> records) {
    require(records.size() <= RECORDS_PER_REQUEST, "a request has at most 1,000 records");
    List<RecordSend> sends = new ArrayList<>(records.size());
    for (ProduceRequest.Record record : records) {
      require(record.getNumber() > lastNumber, "numbers must rise, from 0 or above");
      lastNumber = record.getNumber();
      sends.add(new RecordSend(record));
    }
    for (RecordSend send : sends) {
      unacknowledgedBytes += send.heapBytes();
      charge(send.heapBytes());
      requireNonNull(core).send(send);
    }
  }

  /** A stream that holds nothing reads on, or it could wait for ever on its principal's others. */
  private void readIfThereIsRoom() {
    boolean room = unacknowledgedBytes < UNACKNOWLEDGED_BYTES && hasRoom();
    if (paused && (room || unacknowledgedBytes == 0)) {
      paused = false;
      readNext();
    }
  }

  private void flush() {
    if (savedBytes > 0 && isWritable()) {
      respond();
      charge(-savedBytes);
      unacknowledgedBytes -= savedBytes;
      savedBytes = 0;
      readIfThereIsRoom();
    }
    if (halfClosed && unacknowledgedBytes == 0) {
      end(Status.OK);
    }
  }

  private void respond() {
    respondedAt = loop.nanos();
    send(response.setStamp(respondedAt).build());
    response.clear();
  }

  @Override
  public void onReady() {
    flush();
  }

  @Override
  public void onHalfClose() {
    halfClosed = true;
    flush();
  }

  @Override
  void onTick() {
    if (core == null && loop.nanos() - respondedAt > START_NANOS) {
      end(Status.UNAVAILABLE.withDescription("open did not come in time"));
    } else if (opened && isWritable() && loop.nanos() - respondedAt > HEARTBEAT_NANOS) {
      respond();
    }
    readIfThereIsRoom();
  }

  @Override
  void drain() {
    flush();
    end(STOPPING);
  }

  @Override
  void onEnded() {
    if (core != null) {
      core.stop("the stream has ended");
    }
  }

  /** The core fails all its sends in one go, and only the conflicting one says so. */
  private void onFailure(SendException e) {
    if (failure == null) {
      failure =
          requireNonNull(core)
              .rejection()
              .map(ServerStream::statusOf)
              .orElse(Status.UNAVAILABLE.withDescription(e.getMessage()));
      loop.execute(
          () -> {
            flush();
            end(requireNonNull(failure));
          });
    }
    if (e.outcome() == SendException.Outcome.CONFLICT) {
      failure = Status.ALREADY_EXISTS.withDescription(e.getMessage());
    }
  }

  private final class RecordSend extends NumberedSend {
    RecordSend(ProduceRequest.Record record) {
      super(
          new MessageId(producerId, record.getNumber()),
          Messages.fromProto(record.getMessage()),
          loop.nanos() + DEADLINE_NANOS);
    }

    long heapBytes() {
      return recordBytes() + SEND_OVERHEAD_BYTES;
    }

    @Override
    protected void onSaved(Reply.NamedSaved saved) {
      if (saved.outcome() == Reply.NamedSaved.Outcome.STORED) {
        response.addStored(id().counter());
      } else {
        response.addDuplicates(id().counter());
      }
      if (savedBytes == 0) {
        loop.execute(flush); // One response for all that is saved in this turn.
      }
      savedBytes += heapBytes();
    }

    @Override
    protected void onFailed(SendException e) {
      onFailure(e);
    }
  }
}
