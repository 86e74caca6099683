package dev.braid.protocol.wire;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Hot;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.SubKey;
import java.util.List;

/** What a node sends to a client. */
public sealed interface Reply {
  Codec<Reply> CODEC = Codec.of(Reply.class);

  @Tag(1)
  record Welcome(int version, int node, long clusterId, long wallMillis) implements Reply {}

  /** The last frame of a connection that the node is closing. */
  @Tag(2)
  record Goodbye(Problem problem) implements Reply {}

  /**
   * The producer's appends to this lane are saved, up to and including {@code sequence}.
   *
   * @param digest the digest of the append saved under this number, which may come from a cloned
   *     producer
   * @param lingerMillis how long the producer should batch the sends of split keys, like Kafka's
   *     {@code linger.ms}
   */
  @Tag(3)
  @Hot
  record Saved(long lane, long sequence, int digest, int lingerMillis) implements Reply {}

  /**
   * One append of a named producer is saved. Unlike {@link Saved}, this is not cumulative.
   *
   * @param highest for a duplicate, the highest number that the log knows to be stored. Lower ones
   *     need not be
   */
  @Tag(30)
  record NamedSaved(long lane, long sequence, Outcome outcome, long highest, int lingerMillis)
      implements Reply {
    public enum Outcome {
      STORED,
      /** A record with this number and this fingerprint was stored before. */
      DUPLICATE,
      /** The producer has passed this number before, and the fingerprint is no longer known. */
      UNVERIFIED_DUPLICATE
    }
  }

  @Tag(4)
  record Refused(long lane, long sequence, int round, Refusal refusal) implements Reply {
    public static Refused of(Request.Append append, Refusal refusal) {
      return new Refused(append.lane(), append.sequence(), append.round(), refusal);
    }
  }

  @Tag(5)
  record Located(Routes routes) implements Reply {}

  @Tag(6)
  record Answer(long id, Result result) implements Reply {}

  /**
   * Gives the worker a slice, from an offset. Sent again, with the same grant, by a new leader.
   *
   * @param attempts how often the message at that offset has failed under earlier grants
   * @param aloneBelow a call timed out under an earlier grant, so until everything below this
   *     offset is handled, each call has one message
   * @param parked the sub-keys whose messages count as handled without a call
   */
  @Tag(7)
  record Assign(
      long grant,
      int group,
      long lane,
      Range range,
      long offset,
      int attempts,
      long aloneBelow,
      List<SubKey> parked)
      implements Reply {}

  /**
   * The worker may handle these slices until a lease's length after its own {@code stampNanos}.
   *
   * @param heldNanos how long ago the node received that stamp, so that the worker can measure the
   *     RTT
   * @param rates each slice's incoming messages a second
   * @param replicas the nodes that may lead their log next, to which the worker must also report
   */
  @Tag(8)
  record Lease(
      long stampNanos,
      long heldNanos,
      List<Long> grants,
      List<Integer> rates,
      List<Integer> replicas)
      implements Reply {}

  /**
   * The node's estimate of how many of the group's workers are taking work, counting the one that
   * is told. It is sent every few seconds, and so also shows that the connection is alive.
   */
  @Tag(50)
  record GroupSize(int workers) implements Reply {}

  /**
   * Messages of a slice. Pages may overlap, and may come out of order from different replicas.
   *
   * @param urgent whether something waits on the worker's progress reaching the end of this page
   */
  @Tag(9)
  @Hot
  record Deliver(long grant, Page page, boolean urgent) implements Reply {}

  /** Asks for a {@link Request.Return}. */
  @Tag(10)
  record Revoke(long grant) implements Reply {}

  /** The cluster's nodes, sent to a worker when it joins and whenever they change. */
  @Tag(11)
  record Nodes(long version, List<Routes.ToNode> nodes) implements Reply {}

  /** The node does not know the group in a worker's status, or not yet. */
  @Tag(12)
  record NoSuchGroup() implements Reply {}

  /**
   * The state of a relay's connection to a node.
   *
   * @param soundMillis the time since the connection last lost a request
   * @param silentMillis how long the node has had requests outstanding without sending any reply
   */
  @Tag(13)
  record Reached(int node, long soundMillis, long silentMillis) implements Reply {}

  /** A relay has held the next reply for this long, so that it would share a packet. */
  @Tag(44)
  record Held(int millis) implements Reply {}

  /**
   * The leader spent this long on the lane's next {@link Saved}, which is thus not network delay.
   */
  @Tag(14)
  record Took(long lane, long millis) implements Reply {}

  /**
   * Precedes the refusal for a lane that has moved, and names the lanes that left the log with it.
   * For each, it gives the outcome of the producer's sends, as a {@link Refusal.Sealed} would.
   */
  @Tag(15)
  record Moved(List<Ended> lanes, long forgottenBeforeMillis, Routes successors) implements Reply {
    /** The producer's appends below {@code next} are saved, and no other will be. */
    public record Ended(long lane, long next, int digest) {
      /**
       * A {@code next} meaning that only the lane's own log can give the outcome of pending sends.
       */
      public static final long UNSETTLED = -1;
    }
  }
}
