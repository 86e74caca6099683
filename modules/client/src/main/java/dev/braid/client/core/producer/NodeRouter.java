package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.model.Districts;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Carries a producer's requests to nodes, over a bounded number of connections.
 *
 * <p>In a small cluster they go straight there. A larger one is divided into {@link Districts}, and
 * in each one node, the producer's home there, relays to the rest. So a relay talks to its
 * district, and not to the whole cluster. If it fails, the next district's home is the spare, and
 * already has the connections. In a small cluster each node is a district, and relays only to nodes
 * that are unusable directly.
 */
final class NodeRouter {
  private static final long SUSPECT_NANOS = Clock.SECOND;
  private static final long ANSWER_NANOS = Clock.SECOND;
  private static final long HEDGE_NANOS = Clock.SECOND;
  private static final int FEW_NODES = 8;

  /** How long after losing its preferred home it tries that node again, on average. */
  private static final long RETURN_NANOS = 60 * Clock.SECOND;

  private static final class Home {
    int node;

    /** The node that is being dialled to take its place, if any. */
    int successor = Ids.NO_NODE;

    final RelayLateness lateness = new RelayLateness();

    /** When to go back to the preferred home, which was lost or slow; or 0. */
    long returnAt;

    /** Until then its district is reached through other homes. */
    long suspectUntil;

    /** Likewise, for each node that it could not reach. */
    final Map<Integer, Long> bypassedUntil = new TreeMap<>();

    long bypassedUntil(int other) {
      return bypassedUntil.getOrDefault(other, 0L);
    }
  }

  private final Host host;
  private final Links links;
  private final int maxConnections;
  private final Map<Integer, Home> homes = new TreeMap<>();
  private Districts districts;
  private int affinity;
  private boolean relays;

  private Link asked;
  private long askedAt;
  private long hedgeAt = Long.MIN_VALUE;

  /** With 0 connections, their number follows from the size of the cluster. */
  NodeRouter(Host host, Links links, int maxConnections) {
    this.host = host;
    this.links = links;
    this.maxConnections = maxConnections;
  }

  /**
   * Dials ahead of need, so that a seal or a failover costs no handshake.
   *
   * @param affinity producers with the same number prefer the same homes
   */
  void start(int affinity) {
    this.affinity = affinity;
    List<Integer> nodes = links.nodes();
    districts = maxConnections > 0 ? new Districts(maxConnections) : Districts.of(nodes.size());
    relays = districts.needRelays(nodes.size());
    for (int node : nodes) {
      links.to(homeFor(node).node);
    }
  }

  boolean relays() {
    return relays;
  }

  /** The link to use for a node, or null if there is none just now. */
  Link linkFor(int node) {
    if (node == Ids.NO_NODE) {
      return null;
    }
    Home home = homeFor(node);
    if (home.returnAt != 0 && host.loop().nanos() >= home.returnAt) {
      home.returnAt = 0;
      moveHomeTo(preferredHome(node));
    }
    Link link = links.to(home.node);
    if (home.node != node) {
      return link != null && avoidedUntil(home, node) == 0 ? link : bestRelay(node, null);
    }
    Link detour = links.isUnusable(node) ? detourTo(node, link) : null;
    return detour != null ? detour : link;
  }

  /** Null if no other node is answering either. */
  private Link detourTo(int node, Link direct) {
    Link relay = bestRelay(node, direct);
    return relay != null && relay.wasWelcomed() && relay.silentNanos() < Links.UNUSABLE_NANOS
        ? relay
        : null;
  }

  /** Whether a direct link should give way to a relay, or a relay to a direct link. */
  boolean hasBetterThan(Link link, int node) {
    if (link.node() == node) {
      return link.silentNanos() >= Links.UNUSABLE_NANOS && detourTo(node, link) != null;
    }
    Link direct = homeFor(node).node == node ? links.to(node) : null;
    return direct != null && direct.wasWelcomed() && !links.isUnusable(node);
  }

  /** Makes a node its district's home, once it answers. Until then the present one stays. */
  void moveHomeTo(int node) {
    Home home = homeFor(node);
    if (home.node != node && home.successor == Ids.NO_NODE && links.to(node) != null) {
      home.successor = node;
      expectAnswer(links.to(node));
    }
  }

  boolean isUnusable(int node) {
    return links.isUnusable(node);
  }

  /** The relay has refused this client, or is slow, so another node of its district is tried. */
  void replace(Link relay) {
    if (relays) {
      moveHomeTo(neighbourOf(relay.node()));
    }
  }

  void onWelcome(Link link) {
    Home home = homeFor(link.node());
    if (home.successor == link.node()) {
      Link replaced = links.to(home.node);
      home.node = home.successor;
      home.successor = Ids.NO_NODE;
      home.suspectUntil = 0;
      home.bypassedUntil.clear();
      if (replaced != null && replaced != link) {
        replaced.abandon();
      }
    }
  }

  /**
   * Asks who leads a log. Its replicas know first, but all of a large cluster's producers would
   * swamp them; and any node knows, unless the controller is down.
   */
  void locate(int log, Leaders leaders) {
    int question = leaders.question(log, host.loop().nanos());
    if (question == 0) {
      return;
    }
    boolean ofReplica = links.nodes().size() <= FEW_NODES ? question % 4 != 0 : question % 8 == 0;
    int node = ofReplica ? leaders.another(log) : relays() ? Ids.NO_NODE : links.anyNode();
    Link link = relays() ? relayToAsk() : links.to(node);
    if (link != null) {
      send(link, node == Ids.NO_NODE ? link.node() : node, new Request.Locate(log), false);
    }
  }

  /**
   * A relay that has died unnoticed would keep its rank, so it is not asked again until it answers.
   */
  private Link relayToAsk() {
    Link link = bestRelay(Ids.NO_NODE, null);
    long now = host.loop().nanos();
    if (link != asked || (link != null && link.heardAt() > askedAt)) {
      asked = link;
      askedAt = now;
    } else if (link != null && now - askedAt >= Leaders.ASK_NANOS) {
      distrust(link);
      return bestRelay(Ids.NO_NODE, null);
    }
    return link;
  }

  static void send(Link link, int node, Request request, boolean lingered) {
    link.send(
        link.node() == node
            ? request
            : new Request.Relay(node, lingered, Request.CODEC.encode(request)));
  }

  /**
   * Whether a send whose relay is silent may go again by another. Hedges have a budget, since
   * duplicating every send would overload a cluster that is only busy.
   */
  boolean mayHedge(Link link, int node) {
    long now = host.loop().nanos();
    Link other = bestRelay(node, link);
    if (other == null || isSuspect(homeFor(other.node()))) {
      return false;
    } else if (isSuspect(homeFor(link.node()))) {
      return true;
    } else if (now < hedgeAt) {
      return false;
    }
    // The budget covers the relays that the loss of a zone would take.
    int saved = Math.max(2, homes.size() / 2);
    hedgeAt = Math.max(hedgeAt, now - saved * HEDGE_NANOS) + HEDGE_NANOS;
    return true;
  }

  /** The relay has not answered for itself. It is avoided, and replaced if it still does not. */
  void distrust(Link link) {
    Home home = homeFor(link.node());
    if (!isSuspect(home)) {
      expectAnswer(link);
    }
    home.suspectUntil = host.loop().nanos() + SUSPECT_NANOS;
  }

  /** Whether this is a second relay to be tried because the first could not reach the node. */
  boolean isBypass(Link link, int node) {
    Home home = homeFor(node);
    return home.node != link.node() && host.loop().nanos() < home.bypassedUntil(node);
  }

  /** Its relay is alive but cannot reach the node, which is no reason to avoid it for the rest. */
  void bypass(Link link, int node) {
    homeFor(link.node()).bypassedUntil.put(node, host.loop().nanos() + SUSPECT_NANOS);
  }

  /** It has relayed a send, and its answer, before any other did. */
  void trust(Link link) {
    homeFor(link.node()).suspectUntil = 0;
  }

  /** Outlier ejection: a home that is much slower than the others is replaced. */
  void onAnswer(Link link, int node, boolean late) {
    Home home = relays ? homeFor(link.node()) : null;
    if (home == null || home.node != link.node()) {
      return;
    }
    long now = host.loop().nanos();
    if (home.lateness.onAnswer(node / districts.count(), late, now)
        && home.lateness.ejectIfOutlier(homes.values().stream().map(it -> it.lateness), now)) {
      replace(link);
    }
  }

  /** Finds a new home in place of one that was lost. */
  void onLost(Link link) {
    Home home = homeFor(link.node());
    home.successor = home.successor == link.node() ? Ids.NO_NODE : home.successor;
    if (relays && link.node() == preferredHome(link.node())) {
      home.returnAt = host.loop().nanos() + RETURN_NANOS / 2 + host.random().nextLong(RETURN_NANOS);
    }
    if (relays && home.node == link.node()) {
      home.node = home.successor != Ids.NO_NODE ? home.successor : neighbourOf(link.node());
      home.successor = Ids.NO_NODE;
      Link next = links.to(home.node);
      if (next != null) {
        expectAnswer(next);
      }
    }
  }

  private Home homeFor(int node) {
    int district = relays ? districts.districtOf(node) : node;
    Home home = homes.get(district);
    if (home == null) {
      home = new Home();
      home.node = relays ? preferredHome(node) : node;
      homes.put(district, home);
    }
    return home;
  }

  private int preferredHome(int node) {
    List<Integer> district = districtOf(node).toList();
    return district.isEmpty() ? node : district.get(Math.floorMod(affinity, district.size()));
  }

  /** A random node of the same district; the node itself if there is no other. */
  private int neighbourOf(int node) {
    List<Integer> others = districtOf(node).filter(other -> other != node).toList();
    return others.isEmpty() ? node : others.get(host.random().nextInt(others.size()));
  }

  private Stream<Integer> districtOf(int node) {
    int district = districts.districtOf(node);
    return links.nodes().stream().filter(other -> districts.districtOf(other) == district);
  }

  private boolean isSuspect(Home home) {
    return host.loop().nanos() < home.suspectUntil;
  }

  /** Through the home that is likeliest to reach the node. Null if there is no other to try. */
  Link bestRelay(int node, Link avoided) {
    return homes.values().stream()
        .filter(home -> links.to(home.node) != null && links.to(home.node) != avoided)
        .min(
            Comparator.<Home, Boolean>comparing(home -> !links.to(home.node).wasWelcomed())
                .thenComparingLong(home -> avoidedUntil(home, node))
                .thenComparingLong(home -> home.bypassedUntil(node))
                .thenComparing(home -> !isSpareFor(home, node))
                .thenComparingLong(home -> -links.to(home.node).heardAt()))
        .map(home -> links.to(home.node))
        .orElse(null);
  }

  private boolean isSpareFor(Home home, int node) {
    return relays && node != Ids.NO_NODE && districts.serves(home.node, node);
  }

  /**
   * 0 unless it has failed lately, for all nodes or for this one. The oldest failure ranks best.
   */
  private long avoidedUntil(Home home, int node) {
    long until = Math.max(home.suspectUntil, home.bypassedUntil(node));
    until = Math.max(until, links.refusesUntil(home.node));
    return host.loop().nanos() < until ? until : 0;
  }

  private void expectAnswer(Link link) {
    long askedAt = host.loop().nanos();
    host.loop()
        .schedule(
            ANSWER_NANOS,
            () -> {
              if (link.heardAt() <= askedAt) {
                link.abandon();
              }
            });
  }
}
