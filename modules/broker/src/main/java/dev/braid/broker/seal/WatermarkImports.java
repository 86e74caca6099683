package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lane.Transfer;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Carries out a log's {@link Transfer}s: it fetches pages from the parents' logs, and commits what
 * is new in them. Watermarks only grow, so a page may be late or repeated, and a new leader starts
 * again from the first.
 */
public final class WatermarkImports {
  /** Pages that are asked for or uncommitted. It bounds what any entry or task spends on them. */
  private static final int WINDOW_PAGES = 4;

  private static final long ASK_AGAIN_NANOS = 200 * Clock.MILLISECOND;

  /** One transfer that is partly done is tried again after this long. */
  private static final long RETRY_NANOS = 5 * Clock.SECOND;

  /** One pass through a transfer's pages. */
  private static final class Fetch {
    final Transfer transfer;
    final Set<Integer> missing = new TreeSet<>();
    long next;

    /** While it waits for a page, it has a place in the window until then. */
    long askedUntil = Long.MIN_VALUE;

    boolean hasLastPage;

    Fetch(Transfer transfer) {
      this.transfer = transfer;
    }
  }

  private final LeaderContext context;
  private final NamedProducers producers;
  private final IntPredicate ownerHasRoom;

  /** By their parents. The one that asked longest ago comes first. */
  private final SequencedMap<Long, Fetch> fetches = new LinkedHashMap<>();

  private int uncommitted;
  private int retries;
  private long retryAt = Long.MIN_VALUE;

  public WatermarkImports(LeaderContext context, IntPredicate ownerHasRoom) {
    this.context = context;
    this.producers = context.lanes().namedProducers();
    this.ownerHasRoom = ownerHasRoom;
  }

  /** After an entry that changed lanes, and as time passes. */
  public void review() {
    if (fetches.isEmpty() && producers.transfers().isEmpty()) {
      return;
    }
    fetches
        .keySet()
        .retainAll(
            producers.transfers().stream().map(Transfer::parent).collect(Collectors.toSet()));
    producers.transfers().stream().filter(it -> !it.isPartlyDone()).forEach(this::begin);
    List<Transfer> partial = producers.transfers().stream().filter(Transfer::isPartlyDone).toList();
    if (!partial.isEmpty() && context.nanos() >= retryAt) {
      retryAt = context.nanos() + RETRY_NANOS;
      begin(partial.get(retries++ % partial.size()));
    }
    ask();
  }

  private void begin(Transfer transfer) {
    fetches.computeIfAbsent(transfer.parent(), _ -> new Fetch(transfer));
  }

  private void ask() {
    long now = context.nanos();
    long asked = fetches.values().stream().filter(it -> now < it.askedUntil).count();
    List<Fetch> due =
        fetches.values().stream()
            .filter(it -> now >= it.askedUntil && !it.hasLastPage)
            .limit(Math.max(0, WINDOW_PAGES - uncommitted - asked))
            .toList();
    for (Fetch fetch : due) {
      long parent = fetch.transfer.parent();
      fetch.askedUntil = now + ASK_AGAIN_NANOS;
      fetches.putLast(parent, fetch);
      context
          .node()
          .peers()
          .sendToLeader(
              new PeerMessage.FetchWatermarks(
                  Ids.logOf(parent), context.log(), fetch.transfer, fetch.next));
    }
  }

  public void onPage(PeerMessage.WatermarkPage answer) {
    Fetch fetch = fetches.get(answer.parent());
    if (fetch == null || fetch.hasLastPage || fetch.next != answer.from()) {
      return;
    }
    fetch.askedUntil = Long.MIN_VALUE;
    fetch.next = answer.page().next();
    fetch.hasLastPage = fetch.next == 0;
    fetch.missing.addAll(answer.missing());
    byte[] news = producers.table().newsIn(answer.page(), owner -> takes(fetch, owner));
    if (news.length > 0) {
      uncommitted++;
      context
          .proposals()
          .hurry(new Command.AddWatermarks(answer.parent(), news), _ -> onCommitted());
    }
    if (answer.page().notes().filter(producers.notes()::lacks).isPresent()) {
      uncommitted++;
      var learn = new Command.LearnNames(fetch.transfer.topic(), answer.page().notes(), List.of());
      context.proposals().hurry(learn, _ -> onCommitted());
    }
    if (fetch.hasLastPage) {
      end(fetch);
    }
    ask();
  }

  private boolean takes(Fetch fetch, int owner) {
    boolean hasRoom = ownerHasRoom.test(owner);
    if (!hasRoom) {
      fetch.missing.add(owner);
    }
    return hasRoom;
  }

  private void onCommitted() {
    uncommitted--;
    ask();
  }

  /** Its entry commits only if those with the pages have. */
  private void end(Fetch fetch) {
    if (fetch.transfer.isPartlyDone()) {
      fetch.missing.retainAll(fetch.transfer.owners());
    }
    context.mark(fetch.missing.isEmpty() ? "named.transferred" : "named.transferred_in_part");
    long parent = fetch.transfer.parent();
    var end = new Command.EndTransfer(parent, List.copyOf(fetch.missing));
    context.proposals().hurry(end, _ -> fetches.remove(parent));
  }
}
