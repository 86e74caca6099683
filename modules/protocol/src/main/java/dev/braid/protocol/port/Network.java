package dev.braid.protocol.port;

import dev.braid.api.Address;
import java.util.OptionalInt;

/** Dials connections, whose events all arrive on the owner's {@link Loop}. */
public interface Network {
  /** Returns at once. Frames sent meanwhile are queued; a failure to connect is a close. */
  Connection connect(Address address, Connection.Listener listener);

  /**
   * The last four bytes of the address from which it last connected. Empty if that is not known, or
   * is a loopback address.
   */
  default OptionalInt localAddress() {
    return OptionalInt.empty();
  }
}
