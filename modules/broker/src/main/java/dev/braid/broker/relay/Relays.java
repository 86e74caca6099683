package dev.braid.broker.relay;

import dev.braid.api.Address;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.IoSide;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The node loop's handle on its {@link Relay}s, one for each I/O thread. It hands them the requests
 * that the loop has authorized, and keeps their copy of the cluster's addresses current.
 */
public final class Relays {
  private final NodeContext node;
  private final Map<Loop, Relay> relays = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Relay.Client> clients = new Long2ObjectHashMap<>();
  private Relay.Cluster cluster;
  private long nodesVersion = -1;

  /** For a connection that has no I/O thread. */
  private record OnLoop(Host host, Connection connection) implements IoSide {
    @Override
    public void send(byte[] frame) {
      connection.send(frame);
    }

    @Override
    public void intercept(Predicate<byte[]> handler) {}
  }

  public Relays(NodeContext node) {
    this.node = node;
  }

  /**
   * Relays a request that has been authorized.
   *
   * @param permit which later requests the relay may pass on without asking; called on its thread
   */
  public void pass(
      long id, Connection from, String principal, Request.Relay request, Predicate<byte[]> permit) {
    if (RelayStream.isTooLarge(principal, request.request())) {
      throw new MalformedException("a request is too large to relay");
    }
    shareAddresses();
    Relay.Client client = clients.get(id);
    if (client == null) {
      IoSide side = from.ioSide().orElseGet(() -> new OnLoop(node.host(), from));
      client = relayOn(side.host()).new Client(id, principal, side);
      clients.put(id, client);
    }
    client.post(it -> it.onAuthorized(request, permit));
  }

  /** Answers a {@link Request.Reach}. */
  public void reach(long id, int to, Consumer<Reply> replies) {
    Relay.Client client = clients.get(id);
    if (client == null || to == node.id()) {
      replies.accept(new Reply.Reached(to, 0, 0));
    } else {
      client.post(it -> it.onReach(to));
    }
  }

  public void forget(long id) {
    Relay.Client client = clients.remove(id);
    if (client != null) {
      client.post(Relay.Client::close);
    }
  }

  /** Each client's next request is then authorized by the loop again. */
  public void revokePermits() {
    postToAll(Relay::revokePermits);
  }

  /** Called every second. */
  public void maintain() {
    if (!relays.isEmpty()) {
      shareAddresses();
      postToAll(Relay::maintain);
    }
  }

  private Relay relayOn(Host host) {
    return relays.computeIfAbsent(host.loop(), _ -> new Relay(host, cluster, this::count));
  }

  /** From a relay's thread. */
  private void count(String counter, long amount) {
    node.loop().execute(() -> node.counters().tally(counter).add(amount));
  }

  private void shareAddresses() {
    if (nodesVersion != node.metadata().nodesVersion()) {
      nodesVersion = node.metadata().nodesVersion();
      SortedMap<Integer, Address> addresses = new TreeMap<>();
      for (NodeStatus status : node.metadata().nodes()) {
        addresses.put(status.info().id(), status.info().address());
      }
      Relay.Cluster latest = new Relay.Cluster(node.peers().hello(), addresses);
      cluster = latest;
      postToAll(relay -> relay.setCluster(latest));
    }
  }

  private void postToAll(Consumer<Relay> task) {
    relays.forEach((loop, relay) -> loop.execute(() -> task.accept(relay)));
  }
}
