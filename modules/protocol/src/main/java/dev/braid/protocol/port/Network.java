package dev.braid.protocol.port;

import dev.braid.protocol.model.Address;
import java.util.OptionalInt;

/** Dials connections, whose events all arrive on the owner's {@link Loop}. */
public interface Network {
  /** Returns at once. Frames sent meanwhile are queued; a failure to connect is a close. */
  Connection connect(Address address, Connection.Listener listener);

  /** Whether a dial costs both ends a handshake of TLS. */
  default boolean shakesHands() {
    return false;
  }

  /**
   * Whether a dial that the caller can do without may be made now. If so, it is counted. All the
   * clients of a loop share the turns, which are rare while handshakes are slow.
   */
  default boolean takeTurnToDial(Address address) {
    return true;
  }

  /**
   * A number that this machine's clients share, and that other machines' clients do not. Empty
   * until a node on another machine has welcomed it.
   */
  default OptionalInt machineNumber() {
    return OptionalInt.empty();
  }

  /** A node has given its {@link Connection#remoteEnd}, which shows whether a NAT is in between. */
  default void onSeenAs(Connection dialled, long end) {}
}
