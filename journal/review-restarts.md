# A review of restarts and full disks

**Decision.** A restart ticket must expire before its replica rejoins on the answer of another disk than the holder's, and the holder times it on both of its clocks.
A leader that lacks segments hands over to a replica that has them, even a full one.

The reviewer had written none of the code. Each finding is a test that failed before its fix, beside a control that passed. The seeds had reached none of them.

## A full cluster never drained

- **Trigger.** A stopped group fills every disk, one sooner than the others. The other two nodes are restarted in turn, a few times. No disk is lost.
- **Effect.** The group is started, and reads nothing. After 120 s all three logs still refused writes, and nothing would have changed that. With equal disks it drained.
- **Cause.** While a peer restarted, the smaller node [rejoined without its old segments](full-replicas.md), and later won each election. Lacking segments counted as being full,
  and a full leader hands over only to a replica with room. So it led, could not deliver, and retention freed nothing.
- **Fix.** `LeadershipTransfer.isBetterThoughFull`. Test: `FullLeaderTest`. This is the likeliest of the four, since restarting nodes is what an operator tries when disks are full.

## A backup's ticket was confirmed

In all three, a replica [stops cleanly](clean-restarts.md), is backed up, rejoins unknown to the ticket's holder, and acknowledges 20 entries with the third replica.
Then the backup is restored while the third is cut off. The holder confirmed the ticket, and the two overwrote the acknowledged entries (`TicketTest`). In each control the holder restarts, and nothing is lost.

| Trigger | Cause | Fix |
| --- | --- | --- |
| An empty disk answers in the holder's place, while the holder runs on | Only a vouch waited for the lease. `ticket.pml` lets the full check pass only once the holder has answered; the code took any answer under its ID | The full check waits too (`RestartCheck.awaitsLease`) |
| A superseded disk answers in its place | It does not know that it has lost data, so its answer counted as the holder's | Its disk epoch must be the latest that this replica has recorded |
| The holder's machine is suspended, and an operator vouches | A monotonic clock stops during a suspension, so the lease outlasted the 34 s wait | The lease also ends by the wall clock |

Each needs a restore of one node, which the operations guide forbids, and the first two need it within 30 s. **The price:** a replica whose holder comes back empty or damaged waits up to 34 s.

**Still open.** A holder whose two clocks both stop, or that is resumed from a snapshot of its memory, can confirm an expired ticket. No lease survives that, so [the guarantees](../docs/guarantees.md) now exclude it.

## What held, on reading

These were traced through the code, and not run.

- A follower that drops the end of an append cannot commit a stale entry of its own: MicroRaft bounds the commit by the append's last entry, not the log's.
- A ticket needs no saved vote, since every restart counts as having voted in its term. A late request or inquiry can only spend a ticket. After a cold backup of the whole cluster, no holder is left.
- Deferred segments stay on two replicas through a replacement: a learner that lacks files is not promoted.
- A tunnelled call is judged and censored by the node that knows the caller, and a tunnel carries no tunnel.
- `cluster init` founds nothing unless all three founders are told, and a late command dies with the process that issued its ticket.
- The format gate refuses while any node is unheard, and the discount for a paused controller only ever delays a verdict.

## Not reproduced

- A new replica that finishes its restart check just before a peer claims a disk epoch never learns that epoch. To lose messages, the old disk must return, and both witnesses that recorded it must be lost or replaced.
- A learner that has a log copies later checkpoints only from the leader. If that lacks segments, and the only intact voter is the one being replaced, the replacement should wait for disk space.
- `Tunnel` encodes an answer without the client's version. That is harmless until a second version exists.
- `cluster init` prints "Founded" if its first node accepts and a later one has just heard of an older cluster. Nothing is founded.
