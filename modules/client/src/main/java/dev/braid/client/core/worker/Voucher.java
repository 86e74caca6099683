package dev.braid.client.core.worker;

import dev.braid.client.core.Contact;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.List;

/**
 * Tells nodes that a worker is alive and in a call, when its own gateway cannot. Its slices then
 * stay with it. It takes no work, and returns none.
 */
public final class Voucher implements Link.Listener {
  private final Links links;
  private final long worker;
  private final String group;
  private final WorkerCore.Joined joined;

  /** The contact must have the worker's proof. */
  public Voucher(Host host, Contact contact, long worker, String group, WorkerCore.Joined joined) {
    this.links = new Links(host, contact, this);
    this.worker = worker;
    this.group = group;
    this.joined = joined;
  }

  private Request.Status status(int oldestGroup) {
    return new Request.Status(
        joined.topic(),
        group,
        worker,
        "",
        Request.Status.VOUCHED,
        false,
        HandlerHealth.UNKNOWN,
        0,
        1,
        0,
        1,
        Math.max(joined.groupFirstId(), oldestGroup),
        1,
        joined.groupFirstId(),
        0,
        1);
  }

  public void learn(List<Routes.ToNode> nodes) {
    links.learn(nodes);
  }

  /** An oldest group of 0 is not known. */
  public void vouch(int oldestGroup) {
    Request.Status status = status(oldestGroup);
    for (int node : links.nodes()) {
      links.seekBetterLink(node);
      Link link = links.to(node);
      if (link != null) {
        link.send(status);
        link.probeIfSilentFor(Links.UNUSABLE_NANOS / 2);
      }
    }
  }

  public void close() {
    links.close();
  }

  @Override
  public void onReply(Link link, Reply reply) {}

  @Override
  public void onLost(Link link) {}
}
