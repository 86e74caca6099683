# full-follower-and-a-lost-one

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One follower is full and far behind, and the other is lost. The log cannot commit the delete, the trim or the replacement that would free it.

## Cause

A follower could acknowledge a new entry only once it had room for every segment before it.

## Fix

Once a leader has been unable to commit for 3 s, it says so with its checkpoint. A voter whose refill does not fit then installs that checkpoint without the segments of which it never had an entry (`SnapshotFetcher.defer`). It may use five eighths of its reserve for the segment that it had open, and for the leader's open one.

No copy is lost: each deferred entry was committed by the two other replicas, and neither can defer it. A replica that has lost data never defers, and nor does a learner, so a replacement is always whole. The checkpoint still names the deferred files, so health reports them and the scrubber fetches them once there is room outside the reserve. Until then the replica declines the lead, and hands it over.

Each log that rejoins keeps those two segments, and the default reserve allowed a node two and a half, so only two logs of three came back. A leader now closes its segments early while a voter is full, or is behind and has little room (`Leadership.mostOpenBytes`): at a quarter of their size, by default. All of that node's replicas then fit together: in the tester's run on real nodes, all three logs now rejoin.

A disk may also fill while its node is down, so that no leader hears of it. Only the segment that the node had open matters then. So while any voter is out of sync, a leader closes that one segment once it has grown by the same share, and later ones at their full size.
A new leader counts from the start of its term, so each election meanwhile may add one share. To defer the open segment too would destroy a copy just when only one other is left, so that was not built.

**Tried, and not kept:** to take any voter that is behind for full. The case then passes, and so do five classes about full disks. But a new leader that has never heard from that voter is still not covered. And every follower that lags, as in a sale, would cost a checkpoint at once and four times as many after,
just where [sealed-backlog](sealed-backlog.md) is short of CPU. To cover new leaders would put one into every failover too. Neither was timed, or run on the seeds.

## Cost

Protocol: a new message between replicas. A replica that finds a file missing at a restart does not lead until it has fetched it, if another can. What a deferring replica replaces is checked against the peer's files only as far as the fetched indexes lead, so a peer that has found a hole of its own does not invite it.

While a follower is full, its logs write four times as many segments and checkpoints; up to sixteen times with more logs on a node, or a smaller reserve. Not timed.

While any voter is away, each of its logs writes one checkpoint early, after 16 MiB by default. Not timed.

If another program has taken most of the reserve, an operator must still add some.

## Test

`MajorityAliveTest.aDeleteFreesAFullFollowerAfterTheOtherIsLost`, `DeferredSegmentsTest`, and the seeds with small disks, whose operator no longer enlarges them. `FewSegmentsFreeTest`.
