package dev.braid.client.core;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Connections whose {@link Call} has been answered, kept a moment for the next. A copier or a
 * reader makes hundreds of calls a second, and each would pay for a handshake and a slow start.
 * Only one loop may use it, for contacts with one token.
 */
public final class IdleLinks implements Link.Listener {
  /** So it holds no more than were in use within this time. */
  private static final long KEPT_NANOS = Clock.SECOND;

  private final List<Link> links = new ArrayList<>();

  /** These come in runs, need no ticket, and do no harm if they are repeated. */
  static boolean serve(Operation operation) {
    return operation instanceof Operation.WriteStandby || operation instanceof Operation.SearchLane;
  }

  /** The last to be used, so that spare ones expire; or null. */
  Link take(Address node, Link.Listener user) {
    for (int i = links.size() - 1; i >= 0; i--) {
      if (links.get(i).leadsTo(node)) {
        links.get(i).handTo(user);
        return links.remove(i);
      }
    }
    return null;
  }

  void keep(Link link) {
    link.handTo(this);
    link.abandonIn(KEPT_NANOS);
    links.add(link);
  }

  /** Nothing was asked, so it is a goodbye. */
  @Override
  public void onReply(Link link, Reply reply) {
    link.abandon();
  }

  @Override
  public void onLost(Link link) {
    links.remove(link);
  }
}
