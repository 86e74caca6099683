# What grew with lineage, groups and producers

**Decision.** A group costs only the front of its lineage. A lagging group holds up merges only while nobody needs the lanes, and holds back
retention only within its limit and its topic's quota. Deduplication state is stored by producer, and bounded for each topic. A merge has 256 parents at most.
`./braid sim soak` checks that nothing else keeps growing.

Timings are from one shared machine at a load of 40 on 32 cores. Where an option has no number, it was argued and not built.

## A group behind a long lineage

Every lane that a group had yet to reach polled its parents, each question rescanned all the others, and each change to one lane rescanned every feed.

| option | why not |
| --- | --- |
| Parents push, and children never ask | A lost message needs an acknowledgement and a retry, so a parent must remember which children have heard |
| Only the lowest epoch of a family asks | A branch that is stuck on a failing message would hold up its free sibling for ever |
| **The first generations of each family, to 16 lanes, are active; the rest ask in turn, four a tick** | A lost question far from the front waits for its turn |

Questions are now indexed by parent, and only the lanes that an entry changed are looked at.

| `IdleGroupIT`: another topic's p99 | before (the review's figures) | after |
| --- | --- | --- |
| a forgotten group, 75 sales | 3.2 s, and 29 elections | 10 ms |
| 200 sales, no group | | 7 ms |
| 200 sales, a new group with no worker | | 12 ms |
| 200 sales, a new group with a worker | a third of sends failed | 23 ms (81 at worst) |

**A wrong guess.** The front was first two generations, and the figures above are from then. A lane behind four empty ones then had no lease when its turn came, and started up to 12 ms late (`GateTest`).

**A test that could not fail.** `LongLineageTest` first counted the simulator's events, and passed on the old code. It now counts frames: 26,980 against a bound of 4,900 before.

## A lagging group and merges

A merge waited for every live group to catch up, because it puts a lagging group's other keys behind the hot key's backlog. So one slow group
kept every sale's lanes open, until the cap of four extra lanes for each worker switched splitting off for a healthy group.

| option | why not |
| --- | --- |
| Never wait for a lagging group, or only for a fixed time | A ledger that is draining a long backlog would lose its lane-mates' deliveries, for nobody's gain |
| Cap only the lanes that were born lately | The 2,048-lane cap is then reached instead, and a lasting overload has no cap |
| **Wait until half of the lanes are used that the brokers, or a group that keeps up, may split into** | The lagging group's other keys then wait behind its backlog |

## A forgotten group and the disk

A quota is for each log, as `retention-bytes` is, so enforcing it needs no agreement between logs. With no quota set, a topic that a group holds past its retention stops
at four times the free space. We first meant to apply that to every topic, but then the first to be refused is the largest, which is the payments and not the forgotten one.

A limit on a group's lag could have been enforced by each log, by trimming past the cursor and marking it. But other logs would go on delivering children over the gap. So a
log only reports the group. The controller marks it overtaken, and each log then drops it as it would a deleted one, with all the fencing that a delete has.

## Deduplication state

`ManyProducersIT` makes 7 million rows on each node. A hash table for each lane took 48 to 96 bytes a row, counting its free slots.

| option | why not |
| --- | --- |
| Forget early under pressure | It shortens the time for which a retry is safe |
| Producers acknowledge their answers, as in RIFL, so that rows can go at once | A short-lived producer never acknowledges its last burst, which is all that it sends |
| Reserve a row in every lane for each producer that is admitted | A true bound, but 20,000 producers with one key each would be refused for memory that they never use |
| One expiry time for each producer | A live producer would keep a row for every lane that it ever wrote to |
| **Sorted rows for each producer, 20 bytes each, and a limit on their total** | A lookup follows two more pointers. That cost has not been measured |

With the default limit, all 12,000 jobs of that test ran with no failed send. Heap in use, garbage included, peaked at 493 MB of 600.

**Where we depart from "never refuse a known producer".** Known producers could otherwise add rows without limit, one for each lane. So at a quarter over the limit,
nobody gets a new row. The alternative there is that the node dies.

## Wide merges

A seal was stored and reported once for each of its parents. It is now stored once, and has 256 parents at most. A wider family merges in stages (`WideMergeTest`); an operator's wider merge is refused.

## The soak

It compares the mean of the last quarter of its retention periods with that of the quarter before, and fails at any growth above 10% (2% for a node's heap) that is five standard errors, or at 25%. (At first it failed only at 25%.) The heap is estimated by following a node's fields.

The first 8,673 sales and 413 retention periods of `--days 1500 --sales 7`, at ecf7bf4:

| after sales | heap | one producer and worker | files | disk | checkpoints | directory | lanes | read at a restart |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 819 | 3.1 MB | 298 KB | 68 | 649 KB | 186 KB | 63 KB | 487 | 268 KB |
| 3,129 | 3.9 MB | 319 KB | 66 | 742 KB | 215 KB | 69 KB | 541 | 421 KB |
| 8,631 | 5.4 MB | 329 KB | 64 | 719 KB | 209 KB | 69 KB | 511 | 368 KB |

**The heap is not flat: it gains about 280 bytes a sale,** which is too slow for the 25% rule to catch. Each sale cuts one producer's power, and the simulated network has no TCP keepalive, which real sockets have.
So we suspect sessions that never close. That has not been confirmed.

**What it cannot see.** Its segments are small and close often, so it would not have shown segments that multiply over weeks. Computing is free in it, so its restart time says little:
the bytes that a restart reads say more.

**What is left.** Messages expire, and lanes retire, at about one generation of lineage each second or two. After a forgotten group is deleted, a family of 300 generations therefore takes five to ten minutes to clear.
A front is for each family, so a group that is behind in a thousand families has a thousand fronts, each asking once a second.
Work that runs each second, or with each heartbeat, is still linear in the lanes that are retained: three nodes with 5,300 lanes and 100 messages a second used 0.1 cores each.
