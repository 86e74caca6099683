package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.storage.PageReader;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.Pages;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a stretch of a backlog once, and sends each slice's part of it to that slice's worker. Any
 * replica can, since whatever it has applied is committed.
 */
public final class StretchReader {
  private final Replica replica;
  private final WorkerRegistry registry;

  public StretchReader(Replica replica, WorkerRegistry registry) {
    this.replica = replica;
    this.registry = registry;
  }

  /** The lane is null if this replica does not have it. */
  public void readAndSend(Lane lane, PeerMessage.ReadFor read, Consumer<PeerMessage.WasRead> done) {
    PageRequest request = read.request();
    if (lane == null
        || !replica.isOpen()
        || request.from() < lane.index().start()
        || request.from() >= Math.min(lane.end(), request.limit())) {
      done.accept(failure(read));
    } else {
      new PageReader(replica)
          .read(
              lane,
              request,
              pages ->
                  done.accept(
                      pages
                          .found()
                          .map(it -> send(lane, read, it))
                          .orElseGet(() -> failure(read))));
    }
  }

  private PeerMessage.WasRead send(Lane lane, PeerMessage.ReadFor read, Pages pages) {
    GroupMembers members = registry.members(read.group());
    List<Integer> bytes = new ArrayList<>();
    for (int i = 0; i < read.takers().size(); i++) {
      PeerMessage.Taker taker = read.takers().get(i);
      Member member = members.member(taker.worker());
      bytes.add(
          member != null && member.client().isWritable()
              ? send(lane, member, taker.grant(), pages.byRange().get(i))
              : PeerMessage.WasRead.NOT_SENT);
    }
    return answer(read, pages.to(), bytes);
  }

  private static int send(Lane lane, Member member, long grant, List<Page> pages) {
    int bytes = 0;
    for (Page page : pages) {
      member.client().send(new Reply.Deliver(grant, lane.stamped(page), false));
      bytes += page.items().length;
    }
    return bytes;
  }

  /** The answer to a read of which nothing was sent. */
  static PeerMessage.WasRead failure(PeerMessage.ReadFor read) {
    return answer(
        read,
        read.request().from(),
        Collections.nCopies(read.takers().size(), PeerMessage.WasRead.NOT_SENT));
  }

  private static PeerMessage.WasRead answer(
      PeerMessage.ReadFor read, long to, List<Integer> bytes) {
    long lane = read.request().lane();
    return new PeerMessage.WasRead(Ids.logOf(lane), lane, read.group().id(), read.id(), to, bytes);
  }
}
