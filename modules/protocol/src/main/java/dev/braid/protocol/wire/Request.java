package dev.braid.protocol.wire;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Hot;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.HandlerHealth;
import java.util.Optional;

/** What a client sends to a node. The first frame of a connection must be {@link Hello}. */
public sealed interface Request {
  Codec<Request> CODEC = Codec.bounded(Request.class, Limits.STRING_BYTES, Limits.LIST_ITEMS);

  /**
   * Opens a connection.
   *
   * @param node 0 from a client; a node gives its ID, and then speaks the nodes' own protocol
   * @param clusterId the only cluster that may serve this connection; 0 if not yet known
   */
  @Tag(1)
  record Hello(int version, int node, long clusterId, String token) implements Request {
    @Override
    public String toString() {
      return "Hello[version=" + version + ", node=" + node + ", clusterId=" + clusterId + "]";
    }
  }

  /**
   * Stores a record, if it is the next in its producer's sequence for this lane.
   *
   * @param floor the lowest sequence number that the producer still waits for; those below are void
   * @param digest of this record and those numbered before it: see {@code Records.digest}
   * @param stampMillis when the record was first sent to this lane, on the brokers' clock
   * @param round echoed in a refusal, so that the producer can tell old refusals from new
   * @param resent whether it has been sent to this lane before
   * @param ageMillis how long ago the application sent the record; load is metered as of then
   * @param delayMillis how far the RTT of the producer's last send to this log exceeded its minimum
   *     RTT, rounded up; or 0 if that was not recent
   * @param numbering present for a named producer, whose records are ordered and deduplicated by
   *     their own numbers. Its sequence numbers only match answers to appends
   */
  @Tag(2)
  @Hot
  record Append(
      int topic,
      long lane,
      long sequence,
      long floor,
      int digest,
      long stampMillis,
      int round,
      boolean resent,
      int ageMillis,
      int delayMillis,
      Optional<Numbering> numbering,
      byte[] record)
      implements Request {
    /** With no age or delay to report. */
    public Append(
        int topic,
        long lane,
        long sequence,
        long floor,
        int digest,
        long stampMillis,
        int round,
        boolean resent,
        byte[] record) {
      this(
          topic,
          lane,
          sequence,
          floor,
          digest,
          stampMillis,
          round,
          resent,
          0,
          0,
          Optional.empty(),
          record);
    }
  }

  /**
   * Passes an encoded {@link Append} or {@link Locate} on to another node, and its answer back.
   *
   * @param lingered whether the request was delayed for batching; if so, its reply may be too
   */
  @Tag(3)
  @Hot
  record Relay(int node, boolean lingered, byte[] request) implements Request {
    public Relay(int node, byte[] request) {
      this(node, false, request);
    }
  }

  /** Asks who leads a log. Answered by {@link Reply.Located}. */
  @Tag(4)
  record Locate(int log) implements Request {}

  /** Answered by the {@link Reply.Answer} with the same ID. */
  @Tag(5)
  record Call(long id, Operation operation, Optional<Ticket> ticket) implements Request {
    public Call(long id, Operation operation) {
      this(id, operation, Optional.empty());
    }
  }

  /**
   * A worker's heartbeat to each node that it reports to. It joins the group, and asks for leases.
   *
   * @param stampNanos the worker's clock, echoed in leases
   * @param taking false if it is paused, stuck or leaving
   * @param costNanos the inverse of its throughput, with full batches and every call under way; or
   *     0 if not yet known
   * @param busy its recent utilisation, where 1 is that throughput
   * @param load the utilisation that its slices' rates call for, which may be above 1
   * @param oldestGroup the lowest group ID among the slices that it has leases or calls for, or 0.
   *     A seek gives a group a higher ID
   * @param creditBytes how much of each slice may be sent ahead of its progress
   * @param weight the inverse of the probability that the worker sampled this node, so 1 if it
   *     samples every node. If 0, the node must give it no new slices
   */
  @Tag(6)
  record Status(
      int topic,
      String group,
      long worker,
      String name,
      long stampNanos,
      boolean taking,
      HandlerHealth health,
      long costNanos,
      double busy,
      double load,
      int slices,
      int oldestGroup,
      int creditBytes,
      double weight)
      implements Request {
    public Status withWeight(double value) {
      return new Status(
          topic,
          group,
          worker,
          name,
          stampNanos,
          taking,
          health,
          costNanos,
          busy,
          load,
          slices,
          oldestGroup,
          creditBytes,
          value);
    }
  }

  /**
   * A worker's progress in a slice. Messages below {@code received} have arrived; those below
   * {@code consumed} have been taken from their pages, which returns flow-control credit; and those
   * below {@code handled} are done.
   *
   * @param delayMillis how far the RTT of the worker's last lease from this node exceeded its
   *     minimum RTT, rounded up; or 0 if that was not recent
   */
  @Tag(7)
  record Progress(long grant, long handled, long consumed, long received, int delayMillis)
      implements Request {
    public Progress(long grant, long handled, long consumed, long received) {
      this(grant, handled, consumed, received, 0);
    }

    public Progress withDelay(int millis) {
      return new Progress(grant, handled, consumed, received, millis);
    }
  }

  /**
   * The worker has stopped handling the slice, and is done with everything below {@code handled}.
   *
   * @param timedOutBelow the offset after the last message that was in a call that timed out; or 0
   */
  @Tag(8)
  record Return(long grant, long handled, Optional<Overtaken> overtaken, long timedOutBelow)
      implements Request {
    /** Below {@code offset}, only messages at this position are unhandled. */
    public record Overtaken(long position, long offset) {}

    public Return(long grant, long handled) {
      this(grant, handled, Optional.empty(), 0);
    }
  }

  /** Proves that the client owns the producer's or worker's ID that is derived from the secret. */
  @Tag(9)
  record Prove(String secret) implements Request {
    @Override
    public String toString() {
      return "Prove[]";
    }
  }

  /** In place of {@link Prove}: the client will send as its principal's producer of this name. */
  @Tag(30)
  record Claim(String topic, String name) implements Request {}

  /** Asks a relay about its connection to another node. Answered by {@link Reply.Reached}. */
  @Tag(10)
  record Reach(int node) implements Request {}

  /**
   * Joins a worker's connection to another node, which answers with a {@link Reply.Welcome} of its
   * own. Every later frame is from or for that node.
   */
  @Tag(15)
  record Tunnel(int node) implements Request {}

  /** The handler has thrown on the slice's oldest unhandled message. */
  @Tag(20)
  record Failed(long grant, Failure failure) implements Request {}

  /** Replaces the connection's token with another of the same principal, as in a rotation. */
  @Tag(40)
  record Reauthenticate(String token) implements Request {
    @Override
    public String toString() {
      return "Reauthenticate";
    }
  }
}
