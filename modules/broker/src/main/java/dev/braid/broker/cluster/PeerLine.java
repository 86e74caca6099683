package dev.braid.broker.cluster;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection on which this node sends to one address, dialled again whenever it is needed. */
final class PeerLine implements Connection.Listener {
  /** What a line needs of the node that sends on it. */
  interface Owner {
    Connection connect(Address address, Connection.Listener listener);

    byte[] encode(PeerMessage message);

    PeerMessage.Introduce introduction();

    /** As an introduction would now give it. */
    long heapBytes();

    PeerMessage clockReadingFor(int node);

    void onSeedAnswered(Address seed, Reply.Welcome welcome);

    /** The line's connection has closed, and is not dialled again at once. */
    void onLost(PeerLine line);
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerLine.class);
  private static final long REDIAL_NANOS = 50 * Clock.MILLISECOND;

  /** An address that has not answered a hello for this long gives way to another that claims it. */
  private static final long WELCOME_NANOS = Clock.SECOND;

  /** A node that is sent nothing introduces itself again within this time. */
  private static final long CLAIM_NANOS = 2 * Silence.NANOS;

  /** A dial that has not been welcomed by then is taken for a cut link. */
  private static final long DIAL_NANOS = 100 * Clock.MILLISECOND;

  private final Owner owner;
  private final Loop loop;
  private final Fence fence;
  private final DialBudget dials;
  final Address address;
  final int node;
  private final Silence silence = new Silence();
  private Connection connection;
  int answeredAs;
  private long dialledAt;
  private long redialAt;
  private long sentAt;
  private long sendClockAt;
  private long forwardUntil = Long.MIN_VALUE;
  private boolean welcomed;
  private boolean warned;
  private PeerMessage.Introduce introducedAs;

  /** The last node to introduce itself with this ID and another address; or null. */
  PeerMessage.Introduce claimant;

  private long claimedAt;

  /** Null until the node has been heard. */
  String machine;

  /** It leads to a disk that is not admitted, because the one that is does not answer. */
  boolean provisional;

  /** Its address is a seed's, which the node has not given as its own. */
  boolean mayBeAnAlias;

  PeerLine(Owner owner, Loop loop, Fence fence, DialBudget dials, Address address, int node) {
    this.owner = owner;
    this.loop = loop;
    this.fence = fence;
    this.dials = dials;
    this.address = address;
    this.node = node;
  }

  boolean isConnected() {
    return connection != null;
  }

  /** Whether the last dial was welcomed. */
  boolean wasWelcomed() {
    return welcomed;
  }

  boolean isOpen() {
    return connection != null && welcomed && connection.isWritable();
  }

  /** The node has given this address as its own. */
  void onConfirmed() {
    redialAt = 0;
    mayBeAnAlias = false;
  }

  void onClaimed(PeerMessage.Introduce peer) {
    claimant = peer;
    claimedAt = loop.nanos();
  }

  void onHeard() {
    silence.onHeard(loop.nanos());
  }

  void onForwarded() {
    forwardUntil = loop.nanos() + Silence.NANOS;
  }

  void hangUpUnlessNew() {
    if (loop.nanos() - dialledAt > Silence.NANOS) {
      hangUp();
    }
  }

  boolean shouldYield() {
    if (claimant == null || welcomed || introducedAs == null) {
      return false;
    }
    long now = loop.nanos();
    return now - claimedAt < CLAIM_NANOS && (connection == null || now - dialledAt > WELCOME_NANOS);
  }

  boolean seemsCut() {
    long now = loop.nanos();
    return now < forwardUntil
        || (!welcomed && (connection == null || now - dialledAt > DIAL_NANOS));
  }

  void hangUp() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  void hangUpIfIdle(long nanos) {
    if (loop.nanos() - sentAt > nanos) {
      hangUp();
    }
  }

  void send(ByteWriter frame, boolean mayBeAnswered) {
    long now = loop.nanos();
    sentAt = now;
    if (silence.isTooLong(now, mayBeAnswered)
        && connection != null
        && dials.takeRenewal(node, silence.aliveAt())) {
      hangUp();
    }
    if (connection == null
        && now >= redialAt
        && (redialAt <= dialledAt || dials.takeRetry(node, dialledAt))) {
      dial();
    }
    if (connection != null && connection.isWritable()) {
      if (fence.isOutdated(introducedAs) || introducedAs.heapBytes() != owner.heapBytes()) {
        introduce();
      }
      sendClockIfDue(now);
      connection.sendInPlace(frame);
    }
  }

  /** Only along with other traffic, so that it wakes no idle node. */
  private void sendClockIfDue(long now) {
    if (now >= sendClockAt) {
      sendClockAt = now + ClusterClock.READING_NANOS;
      connection.send(owner.encode(owner.clockReadingFor(node)));
    }
  }

  private void dial() {
    dialledAt = loop.nanos();
    silence.onDialled(dialledAt);
    sendClockAt = dialledAt;
    welcomed = false;
    connection = owner.connect(address, this);
    introduce();
  }

  private void introduce() {
    introducedAs = owner.introduction();
    connection.send(owner.encode(introducedAs));
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    try {
      switch (Reply.CODEC.decode(frame)) {
        case Reply.Welcome welcome when fence.isForeign(welcome.clusterId()) ->
            refuse(from, "it is in another cluster");
        case Reply.Welcome welcome when node == Ids.NO_NODE || welcome.node() == node -> {
          welcomed = true;
          answeredAs = welcome.node();
          if (node == Ids.NO_NODE && fence.isSeed(address)) {
            owner.onSeedAnswered(address, welcome);
          }
        }
        case Reply.Goodbye goodbye -> refuse(from, goodbye.problem().message());
        default -> refuse(from, "it is not node " + node);
      }
    } catch (MalformedException e) {
      refuse(from, "it does not speak Braid's protocol");
    }
  }

  private void refuse(Connection from, String why) {
    if (!warned) {
      LOG.warn("cannot work with the node at {}: {}", address, why);
    }
    warned = true;
    from.close();
  }

  @Override
  public void onClosed(Connection closed) {
    if (closed == connection && welcomed && loop.nanos() - dialledAt > REDIAL_NANOS) {
      dial(); // At once, to tell a broken connection from a process that has ended.
    } else if (closed == connection) {
      connection = null;
      redialAt = loop.nanos() + REDIAL_NANOS;
      owner.onLost(this);
    }
  }
}
