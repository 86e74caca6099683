package dev.braid.sim.world;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** One end of a connection, with all that it has sent and that has yet to arrive. */
final class SimConnection implements Connection {
  private static final long CONNECT_TIMEOUT_NANOS = 2 * Clock.SECOND;

  /** How long the kernel retransmits into silence before it breaks the connection. */
  private static final long GIVE_UP_NANOS = 900 * Clock.SECOND;

  /** How long a node's keepalive takes to break a connection whose other end has lost power. */
  private static final long KEEPALIVE_NANOS = 45 * Clock.SECOND;

  private static final long UNREAD_BYTES = 128 << 20;

  /** A frame in flight, or with null bytes the end of the stream. */
  private record Packet(long dueAt, byte[] bytes) {}

  private final World world;
  private final SimNetwork network;
  private final SimProcess owner;
  private final Machine remote;
  private final Listener listener;
  private final long number;
  private final Queue<Packet> inFlight = new ArrayDeque<>();
  private SimConnection peer;
  private int frameLimit;
  private long unreadBytes;
  private long sentAt;
  private boolean accepted;
  private boolean expedited;
  private boolean isRelay;

  /** It follows the last, once no event is left to overtake. */
  private boolean waitsAmongRelays;

  /** Its events that wait among the clients'. Later ones must follow them. */
  private int queued;

  private boolean queuedForHandshake;
  private boolean pumping;
  private boolean swallowing;
  private boolean deaf;
  private boolean closed;

  private SimConnection(
      World world, SimProcess owner, Machine remote, Listener listener, long number) {
    this.world = world;
    this.network = world.network();
    this.owner = owner;
    this.remote = remote;
    this.listener = listener;
    this.number = number;
    this.closed = !owner.isAlive();
    owner.connections().add(this);
  }

  static SimConnection dial(World world, SimProcess owner, Machine remote, Listener listener) {
    SimNetwork network = world.network();
    var end = new SimConnection(world, owner, remote, listener, network.nextConnection());
    end.frameLimit = Limits.FRAME_BYTES;
    long deadline = world.now() + CONNECT_TIMEOUT_NANOS;
    world.after(2 * network.transitNanos(), () -> end.shakeHands(deadline));
    return end;
  }

  private void shakeHands(long deadline) {
    if (closed || world.now() > deadline) {
      shut();
    } else if (!getsThrough() || !network.mayDial(owner.machine(), remote)) {
      world.after(network.retransmitNanos(), () -> shakeHands(deadline));
    } else if (!remote.isUp() || remote.process().acceptor() == null) {
      shut();
    } else if (remote.costs().handshake() > 0 && !queuedForHandshake) {
      queuedForHandshake = true;
      long done = world.now() + remote.queueHandshake();
      world.after(Math.min(done, deadline + 1) - world.now(), () -> shakeHands(deadline));
    } else {
      SimProcess server = remote.process();
      peer = new SimConnection(world, server, owner.machine(), server.acceptor(), number);
      peer.peer = this;
      peer.accepted = true;
      peer.frameLimit = Limits.REQUEST_BYTES;
      pumpLater();
    }
  }

  @Override
  public void send(byte[] frame) {
    network
        .partsOf(new SimNetwork.Frame(owner.machine(), remote, number, frame))
        .forEach(this::sendPart);
  }

  private void sendPart(byte[] frame) {
    if (closed) {
      return;
    }
    owner.spend(owner.machine().costs().of(frame.length));
    world.record(Checksum.of(frame, 0, frame.length));
    long holdNanos = network.showTaps(new SimNetwork.Frame(owner.machine(), remote, number, frame));
    if (unreadBytes > UNREAD_BYTES) {
      reset();
    } else if (!closed) {
      unreadBytes += frame.length;
      long delay = holdNanos + network.lagNanos(owner.machine()) + queue(frame.length);
      launch(delay, frame);
      long crossing =
          peer == null
              ? 0
              : Math.max(
                  owner.machine().crossingNanos(frame.length), remote.crossingNanos(frame.length));
      for (long at = RECEIVING_NANOS; at < Math.min(crossing, delay); at += RECEIVING_NANOS) {
        world.after(Math.max(0, delay - crossing) + at, () -> showProgress(frame));
      }
    }
  }

  private void showProgress(byte[] frame) {
    if (peer != null && !inFlight.isEmpty() && inFlight.element().bytes == frame && getsThrough()) {
      peer.owner.deliver(peer::onReceiving);
    }
  }

  private void onReceiving() {
    if (!closed && !deaf) {
      listener.onReceiving(this);
    }
  }

  /** Frames that are sent at one instant share a packet. */
  private long queue(int bytes) {
    int packets = sentAt == world.now() ? 0 : 1;
    sentAt = world.now();
    return owner.machine().queue(true, packets, bytes)
        + (peer == null ? 0 : remote.queue(false, packets, bytes));
  }

  @Override
  public boolean isWritable() {
    return !closed && unreadBytes < network.writableBytes();
  }

  @Override
  public long queuedBytes() {
    return unreadBytes;
  }

  @Override
  public void expedite() {
    expedited = true;
    frameLimit = Limits.FRAME_BYTES;
  }

  @Override
  public void markAsRelay() {
    isRelay = true;
  }

  @Override
  public Optional<String> certifiedName() {
    return remote.certifiedName();
  }

  @Override
  public void close() {
    if (!closed) {
      launch(0, null);
      shut();
    }
  }

  private void launch(long holdNanos, byte[] bytes) {
    inFlight.add(new Packet(world.now() + holdNanos + network.transitNanos(), bytes));
    pumpLater();
  }

  private void pumpLater() {
    if (!pumping && peer != null && !inFlight.isEmpty()) {
      pumping = true;
      world.after(Math.max(0, inFlight.element().dueAt - world.now()), this::pump);
    }
  }

  private void pump() {
    while (!inFlight.isEmpty() && inFlight.element().dueAt <= world.now()) {
      if (getsThrough()) {
        arrive(inFlight.remove().bytes);
      } else if (world.now() - inFlight.element().dueAt < GIVE_UP_NANOS) {
        world.after(network.retransmitNanos(world.now() - inFlight.element().dueAt), this::pump);
        return;
      } else {
        inFlight.clear();
        shut();
      }
    }
    pumping = false;
    pumpLater();
  }

  private boolean getsThrough() {
    return !swallowing && network.reaches(owner.machine(), remote);
  }

  private void arrive(byte[] frame) {
    if (frame != null) {
      remote.onHeard(owner.machine());
    }
    if (frame == null) {
      peer.deliver(null, peer::shut);
    } else if (!peer.closed) {
      peer.deliver(frame, () -> peer.read(frame));
    } else if (peer.inFlight.isEmpty()) {
      peer.launch(0, null); // A machine answers a frame for a connection that it has forgotten.
    }
  }

  /** The frame is null at the end of the stream. */
  private void deliver(byte[] frame, Runnable event) {
    if (queued > 0 || (accepted && !expedited && owner.queuesClients())) {
      waitsAmongRelays |= isRelay && queued == 0;
      queued++;
      var arrival = new SimNetwork.Frame(remote, owner.machine(), number, frame);
      owner.deliverFromClient(
          waitsAmongRelays,
          frame == null ? 1 : network.eventsIn(arrival),
          frame == null ? 0 : frame.length,
          () -> {
            queued--;
            event.run();
          });
    } else {
      owner.deliver(event);
    }
  }

  private void read(byte[] frame) {
    peer.unreadBytes -= frame.length;
    if (closed || deaf) {
      return;
    }
    owner.spend(owner.machine().costs().of(frame.length));
    deaf = frame.length > frameLimit;
    if (deaf) {
      listener.onOversized(this, frame.length);
    } else {
      listener.onFrame(this, frame);
    }
  }

  private void shut() {
    if (!closed) {
      closed = true;
      owner.connections().remove(this);
      owner.execute(() -> listener.onClosed(this));
    }
  }

  /** Its process has ended. Any tail of what it sent may never have left the machine. */
  void orphan(boolean tellPeer) {
    Packet[] sent = inFlight.toArray(Packet[]::new);
    inFlight.clear();
    int escaped = network.dice().between(0, sent.length);
    for (int i = 0; i < escaped; i++) {
      inFlight.add(sent[i]);
    }
    if (tellPeer) {
      launch(0, null);
    } else if (peer != null) {
      // What had arrived unread was acknowledged, so the peer's window is open again.
      peer.unreadBytes =
          peer.inFlight.stream().mapToLong(it -> it.bytes == null ? 0 : it.bytes.length).sum();
      if (peer.accepted) {
        world.after(KEEPALIVE_NANOS, peer::shut);
      }
    }
    shut();
  }

  void reset() {
    inFlight.clear();
    shut();
    if (peer != null) {
      peer.inFlight.clear();
      world.after(network.transitNanos(), peer::shut);
    }
  }

  void blackHole() {
    swallowing = true;
    if (peer != null) {
      peer.swallowing = true;
    }
  }

  boolean leadsTo(Machine machine) {
    return remote == machine;
  }

  /** Audit lines show it, and faults follow lines, so it must be the same in every run. */
  @Override
  public String toString() {
    return String.valueOf(remote);
  }
}
