package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.client.core.Patience;
import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Carries a producer's requests to nodes, over a bounded number of connections.
 *
 * <p>In a small cluster they go straight there. A larger one is divided by node ID into as many
 * districts as there may be connections, and in each one node, the producer's home there, relays to
 * the rest ({@link RelayChoice}). So a relay talks to its district, and not to the whole cluster.
 * In a small cluster each node is a district, and relays only to nodes that are unusable directly.
 */
final class NodeRouter {
  private static final long SUSPECT_NANOS = Clock.SECOND;
  private static final long ANSWER_NANOS = Clock.SECOND;
  private static final long OVERTAKEN_NANOS = 5 * Clock.SECOND;
  private static final long BORROWED_NANOS = 10 * Clock.SECOND;
  private static final long REVIEW_NANOS = 30 * Clock.SECOND;

  private static final class Home {
    int node;

    /** The node that is being dialled to take its place, if any. */
    int successor = Ids.NO_NODE;

    /** Until then its district is reached through other homes. */
    long suspectUntil;

    /** Likewise, for each node that it could not reach. */
    final Map<Integer, Long> bypassedUntil = new TreeMap<>();

    /** The node that the successor is wanted for, if it is not wanted for the whole district. */
    int successorFor = Ids.NO_NODE;

    /** Until then it carries only its own sends, and that node's. */
    long borrowedUntil;

    int borrowedFor = Ids.NO_NODE;

    /** The node to which another relay last overtook it, and until when that counts. */
    int overtakenTo;

    long overtakenUntil;

    /** When it last relayed a send that was saved, which one that is cut off does not. */
    long savedAt;

    /** Whether its link was lost, and no other has been welcomed since. */
    boolean lost;

    final RelayTrips trips = new RelayTrips();

    /** Null in a small cluster. */
    RelayChoice choice;

    /** When to see whether a node that it ranks higher may be tried again. */
    long reviewAt;

    long bypassedUntil(int other) {
      return bypassedUntil.getOrDefault(other, 0L);
    }
  }

  private final Host host;
  private final Links links;
  private final int districts;
  private final ProducerBudget budget;
  private final Map<Integer, Home> homes = new HashMap<>();
  private boolean relays;

  /** Until its welcome. 0 before the first. */
  private long quickestDialNanos;

  private OptionalInt machine = OptionalInt.empty();

  /** The last relayed round trip, and the last before it that went through another home. */
  private Home lastHome;

  private long lastTripNanos;
  private long otherTripNanos = -1;

  NodeRouter(Host host, Links links, ProducerBudget budget) {
    this.host = host;
    this.links = links;
    this.districts = budget.connections;
    this.budget = budget;
  }

  /** Dials ahead of need, so that a seal or a failover costs no handshake. */
  void start() {
    List<Integer> nodes = links.nodes();
    relays = nodes.size() > districts;
    machine = host.network().machineNumber();
    for (int node : nodes) {
      links.to(homeFor(node).node);
    }
  }

  /** The cluster may have outgrown its connections. */
  void onNodesLearned() {
    if (mustBeginRelaying()) {
      host.loop().execute(this::beginRelaying); // The caller may be using a link that will close.
    }
  }

  private boolean mustBeginRelaying() {
    return !relays && !homes.isEmpty() && links.nodes().size() > districts;
  }

  private void beginRelaying() {
    if (mustBeginRelaying()) {
      relays = true;
      homes.clear();
      links.nodes().stream().filter(node -> homeFor(node).node != node).forEach(links::abandon);
      start();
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
    Link link = links.to(home.node);
    if (home.node != node) {
      return link != null && !home.lost && !link.isStalled() && avoidedUntil(home, node) == 0
          ? link
          : bestRelay(node, null);
    }
    // A home that has just taken a lost one's place has a crowd's handshakes to get through.
    boolean isHeldUp = home.lost || isStalledHome(link) || links.isUnusable(node);
    Link detour = isHeldUp ? detourTo(node, link) : null;
    return detour != null ? detour : link;
  }

  /** A node that is behind reads its relays sooner than it answers one client's probe. */
  private boolean isStalledHome(Link link) {
    return relays && link != null && link.isStalled();
  }

  /** Null if no other node is answering either. */
  private Link detourTo(int node, Link direct) {
    Link relay = bestRelay(node, direct);
    return relay != null
            && relay.wasWelcomed()
            && !relay.isStalled()
            && relay.silentNanos() < Links.UNUSABLE_NANOS
        ? relay
        : null;
  }

  /** Whether a direct link should give way to a relay, or a relay to a direct link. */
  boolean hasBetterThan(Link link, int node) {
    if (link.node() == node) {
      return link.silentNanos() >= Links.UNUSABLE_NANOS && detourTo(node, link) != null;
    }
    Link direct = homeFor(node).node == node ? links.to(node) : null;
    return direct != null
        && direct.wasWelcomed()
        && !isStalledHome(direct)
        && !links.isUnusable(node);
  }

  /**
   * Makes a node its district's home for a while, for the sake of one that no relay reaches.
   * Returns its link, or null if it cannot be dialled just now.
   */
  Link borrowHome(int node, int wantedFor) {
    Home home = homeFor(node);
    moveHomeTo(node, wantedFor, budget.detourDials);
    return home.node == node || home.successor == node ? links.to(node) : null;
  }

  /** Makes a node its district's home, once it answers. Until then the present one stays. */
  private void moveHomeTo(int node, int wantedFor, TokenBucket dials) {
    Home home = homeFor(node);
    long now = host.loop().nanos();
    if (home.node == node || home.successor != Ids.NO_NODE || !dials.hasToken(now)) {
      return;
    }
    boolean givesBack = wantedFor == Ids.NO_NODE && now < home.borrowedUntil;
    Link link = givesBack ? links.to(node) : links.inTurnTo(node);
    if (link != null && dials.take(now)) {
      home.successor = node;
      home.successorFor = wantedFor;
      expectAnswer(link);
    }
  }

  boolean isUnusable(int node) {
    return links.isUnusable(node);
  }

  /** The relay has refused this client, or is slow, so another node of its district is tried. */
  void replace(Link relay) {
    if (relays) {
      moveHomeTo(giveUp(relay.node()), Ids.NO_NODE, budget.relayDials);
    }
  }

  /** The relay has far more producers than its peers. This one no longer follows its machine. */
  void onCrowded(Link relay) {
    Home home = homeFor(relay.node());
    if (relays && home.node == relay.node() && host.loop().nanos() >= home.borrowedUntil) {
      home.choice.rankAtRandom();
      replace(relay);
    }
  }

  /** Otherwise every fault would leave a machine's producers on more relays. */
  private void returnToFirstChoice(Home home, long now) {
    if (now >= home.reviewAt && now >= home.borrowedUntil) {
      home.reviewAt = now + REVIEW_NANOS;
      moveHomeTo(home.choice.among(districtOf(home.node), now), Ids.NO_NODE, budget.relayDials);
    }
  }

  /** It has sent a welcome, or an answer: a successor's link may have been open already. */
  void onHeard(Link link) {
    long tookNanos = host.loop().nanos() - link.dialledAt();
    quickestDialNanos = quickestDialNanos == 0 ? tookNanos : Math.min(quickestDialNanos, tookNanos);
    Home home = homeFor(link.node());
    home.lost &= link.node() != home.node && link.node() != home.successor;
    if (home.successor == link.node()) {
      Link replaced = links.to(home.node);
      home.node = home.successor;
      home.successor = Ids.NO_NODE;
      home.suspectUntil = 0;
      home.bypassedUntil.clear();
      home.trips.restart();
      home.overtakenUntil = 0;
      home.borrowedUntil = 0;
      home.reviewAt = host.loop().nanos() + REVIEW_NANOS;
      if (home.successorFor != Ids.NO_NODE) {
        borrow(home, link);
      }
      if (replaced != null && replaced != link) {
        replaced.abandon();
      }
    }
  }

  /** Every producer turns to a leader that is slow. It must not get its district's sends too. */
  private void borrow(Home home, Link link) {
    long nanos = BORROWED_NANOS + host.random().nextLong(BORROWED_NANOS);
    home.borrowedFor = home.successorFor;
    home.borrowedUntil = host.loop().nanos() + nanos + ANSWER_NANOS;
    host.loop()
        .schedule(
            nanos,
            () -> {
              if (home.node == link.node()) {
                budget.relayDials.earn(1); // The way here has paid for the way back.
                replace(link);
              }
            });
  }

  /**
   * Whether a send whose relay is silent may go again by another. That has a budget: in a cluster
   * that is only busy, sending everything twice would finish it off.
   */
  boolean mayHedge(Link link, int node) {
    Link other = bestRelay(node, link);
    if (other == null || other.isStalled() || isSuspect(homeFor(other.node()))) {
      return false;
    }
    return isSuspect(homeFor(link.node())) || budget.hedges.take(host.loop().nanos());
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
    Home home = homeFor(link.node());
    home.suspectUntil = 0;
    home.savedAt = host.loop().nanos();
  }

  /** Replaces a home that loses nothing, but is much slower than the others. */
  void onRelayed(Link link, int node, long tripNanos) {
    Home home = homeFor(link.node());
    if (!relays || home.node != link.node()) {
      return;
    }
    otherTripNanos = home == lastHome || lastHome == null ? otherTripNanos : lastTripNanos;
    lastHome = home;
    lastTripNanos = tripNanos;
    if (otherTripNanos >= 0
        && home.trips.onTrip(node / districts, tripNanos, otherTripNanos, host.loop().nanos())) {
      replace(link);
    } else {
      returnToFirstChoice(home, host.loop().nanos());
    }
  }

  /**
   * A copy by another relay was answered first. The node may be to blame, so a home is replaced
   * only if it has still not read the send, or has lately lost such a race to another node too.
   */
  void onOvertaken(Link link, int node) {
    Home home = homeFor(link.node());
    long now = host.loop().nanos();
    if (home.node != link.node()) {
      return;
    } else if (link.isStalled() || (node != home.overtakenTo && now < home.overtakenUntil)) {
      replace(link);
    }
    home.overtakenTo = node;
    home.overtakenUntil = now + OVERTAKEN_NANOS;
  }

  /** Finds a new home in place of one that was lost. Without the budget, it is dialled again. */
  void onLost(Link link) {
    Home home = homeFor(link.node());
    if (home.successor == link.node()) {
      home.successor = Ids.NO_NODE;
      home.choice.avoid(link.node(), host.loop().nanos());
    }
    if (relays && home.node == link.node()) {
      home.lost = true;
      int next = giveUp(link.node());
      if (home.successor != Ids.NO_NODE) {
        home.node = home.successor;
      } else if (link.wasWelcomed() || budget.relayDials.take(host.loop().nanos())) {
        home.node = next;
      }
      home.successor = Ids.NO_NODE;
      Link dialled = links.to(home.node);
      if (dialled != null) {
        expectAnswer(dialled);
      }
    }
  }

  private Home homeFor(int node) {
    int district = relays ? node % districts : node;
    Home home = homes.get(district);
    if (home == null) {
      home = new Home();
      home.node = node;
      if (relays) {
        home.choice = new RelayChoice(machine.orElseGet(host.random()::nextInt), host.random());
        home.node = home.choice.among(districtOf(node), host.loop().nanos());
      }
      homes.put(district, home);
    }
    return home;
  }

  /** Returns the best other node of its district; or the node itself, if there is no other. */
  private int giveUp(int node) {
    RelayChoice choice = homeFor(node).choice;
    choice.avoid(node, host.loop().nanos());
    return choice.among(districtOf(node), host.loop().nanos());
  }

  private List<Integer> districtOf(int node) {
    List<Integer> district =
        links.nodes().stream().filter(other -> other % districts == node % districts).toList();
    return district.isEmpty() ? List.of(node) : district;
  }

  private boolean isSuspect(Home home) {
    return host.loop().nanos() < home.suspectUntil;
  }

  /**
   * Through the home that is likeliest to reach the node. Null if there is no other to try. The
   * node itself is none while it is unusable, or a send would go back and forth.
   */
  Link bestRelay(int node, Link avoided) {
    return homes.values().stream()
        .filter(home -> links.to(home.node) != null && links.to(home.node) != avoided)
        .filter(home -> home.node != node || !links.isUnusable(node))
        .min(
            Comparator.<Home, Boolean>comparing(home -> !links.to(home.node).wasWelcomed())
                .thenComparing(home -> links.to(home.node).isStalled())
                .thenComparingLong(home -> avoidedUntil(home, node))
                .thenComparingLong(home -> home.bypassedUntil(node))
                .thenComparingLong(home -> -home.savedAt)
                .thenComparingLong(home -> -links.to(home.node).heardAt()))
        .map(home -> links.to(home.node))
        .orElse(null);
  }

  /**
   * 0 unless it has failed lately, for all nodes or for this one. The oldest failure ranks best.
   */
  private long avoidedUntil(Home home, int node) {
    long until = Math.max(home.suspectUntil, home.bypassedUntil(node));
    until = Math.max(until, links.refusesUntil(home.node));
    if (node != home.node && node != home.borrowedFor) {
      until = Math.max(until, home.borrowedUntil);
    }
    return host.loop().nanos() < until ? until : 0;
  }

  private void expectAnswer(Link link) {
    expectAnswer(link, host.loop().nanos(), 0);
  }

  /** Sends go by other relays meanwhile, and another handshake would only join the same queue. */
  private void expectAnswer(Link link, long askedAt, long waitedNanos) {
    long nanos = Math.max(ANSWER_NANOS, Math.min(2 * quickestDialNanos, Link.DEAD_NANOS));
    Patience.await(
        host.loop(),
        nanos,
        () -> link.heardAt() > askedAt,
        () -> {
          if (link.isCostlyToReplace() && waitedNanos + nanos < Link.DEAD_NANOS) {
            expectAnswer(link, askedAt, waitedNanos + nanos);
          } else {
            link.abandon();
          }
        });
  }
}
