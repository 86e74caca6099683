package dev.braid.protocol.port;

import dev.braid.protocol.model.Address;

/** Dials connections, whose events all arrive on the owner's {@link Loop}. */
public interface Network {
  /** Returns at once. Frames sent meanwhile are queued; a failure to connect is a close. */
  Connection connect(Address address, Connection.Listener listener);
}
