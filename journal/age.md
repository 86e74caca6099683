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
| Forget early, and refuse nobody | Any flood of new producers would shorten the time for which the others can retry |
| Producers acknowledge their answers, as in RIFL, so that rows can go at once | A short-lived producer never acknowledges its last burst, which is all that it sends |
| Reserve a row in every lane for each producer that is admitted | A true bound, but 20,000 producers with one key each would be refused for memory that they never use |
| One expiry time for each producer | A live producer would keep a row for every lane that it ever wrote to |
| **Sorted rows for each producer, 20 bytes each, and a limit on their total** | A lookup follows two more pointers. That cost has not been measured |

With the default limit, all 12,000 jobs of that test ran with no failed send. Heap in use, garbage included, peaked at 493 MB of 600.

### Never refusing a known producer

Known producers can add rows without limit, one for each lane, and splits add lanes. So at first nobody got a new row at a quarter over the limit. A known producer then waited until rows expired, up to 30 s,
which breaks promise 5. Three things cannot all hold: bounded memory, no refusal, and two minutes' memory of every lane that a producer has used. These options were argued, and the last was built:

| option | why not |
| --- | --- |
| Charge each producer at admission for a row in every lane | `ManyProducersIT` needs 9,000 producers times 667 lanes, or 120 MB in each log, against a budget of 89. And it is no bound: a split adds lanes after the charge |
| Each append names its producer's oldest unanswered send, and the log drops older rows | Far fewer rows, but still no bound: a producer may have a send in flight in every lane, and one old send pins all the rest |
| A slot table, as in NFSv4.1: a row for each outbox in flight, reused by the next | A true bound, with no early forgetting. But a known producer waits for a slot, a failed send's late copy is no longer fenced by its lane's row, and clones share slots. It is a new protocol |
| At the ceiling, evict the producer's own oldest row | A producer with one row and two lanes would lose sends in any failover |
| **At the ceiling, halve that topic's window each second, down to 10 s** | A send that stays in doubt for longer than the shortened window fails as "unknown" |

We had rejected the last for that reason, wrongly. A log that is down adds no rows, so only a producer that is itself cut off for over 10 s can meet it; and before, every known producer waited.
The ceiling holds 4.2 million rows: at 20,000 new rows a second, the load of `ManyProducersIT`, the window is never cut, and at 100,000 it stays above 20 s.
Safety rests on the old rule, that a log saves no append stamped before what it has forgotten. That time is now kept for each topic, and a seal's refusal carries it.

Producers outlive their rows, so that they stay known for the whole window. Over the limit, timestamps may be only 10 s ahead, or they would pin their rows.
In `QuotaTest`, twenty known producers that need three times the limit are never refused, and stay within 1.3 times it.

## Wide merges

A seal was stored and reported once for each of its parents. It is now stored once, and has 256 parents at most. A wider family merges in stages (`WideMergeTest`); an operator's wider merge is refused.

## The soak

It compares the mean of the last quarter of its retention periods with that of the quarter before, and at first failed only at 25% more. The heap is estimated by following a node's fields.

The first 8,673 sales and 413 retention periods of `--days 1500 --sales 7`, at ecf7bf4:

| after sales | heap | one producer and worker | files | disk | checkpoints | directory | lanes | read at a restart |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 819 | 3.1 MB | 298 KB | 68 | 649 KB | 186 KB | 63 KB | 487 | 268 KB |
| 3,129 | 3.9 MB | 319 KB | 66 | 742 KB | 215 KB | 69 KB | 541 | 421 KB |
| 8,631 | 5.4 MB | 329 KB | 64 | 719 KB | 209 KB | 69 KB | 511 | 368 KB |

**The leak.** That heap gains about 280 bytes a sale, which was too slow for the 25% rule to catch. We made the estimate attribute each byte to its class, and compared the quarters of a soak of over 1,000 sales. In KB:

| | first | second | third | fourth |
| --- | ---: | ---: | ---: | ---: |
| `Session` | 27 | 74 | 120 | 167 |
| `Broker`'s map of sessions | 9 | 25 | 40 | 56 |
| `LaneInfo`, for comparison | 425 | 525 | 527 | 526 |

Each sale cuts one producer's power, and the simulated network never told the node. Real nodes did drop such a peer, but on the kernel's default keepalive of over two hours,
during which it counted against its principal's connections. Accepted sockets now give up after two minutes (`ss -o` shows the timer), and so does the simulator.
An idle timeout in the protocol would also work, but would need pings from idle producers, which wake the node; keepalive probes are answered by the kernel.

After the fix the only class that grows steadily is the controller's command outcomes, by 3 bytes a sale, up to their limit of 4,096.
The tolerance now shrinks with the square root of the number of periods, to 5.5% at 500. The leak would have been about 15% there.

The full run, at ea0f91f4, passed: 10,500 sales, 500 retention periods, 10,463 splits, and the forgotten group overtaken 300 times.

| after sales | heap, KB | files | disk, KB | checkpoints, KB | metadata, KB | read at a restart, KB |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2,100 | 2,954 | 88 | 717 | 162 | 47 | 384 |
| 6,300 | 3,053 | 84 | 734 | 164 | 53 | 361 |
| 10,500 | 3,069 | 74 | 725 | 177 | 49 | 423 |

**What it cannot see.** Its segments are small and close often, so it would not have shown segments that multiply over weeks. Computing is free in it, so its restart time says little:
the bytes that a restart reads say more.

**What is left.** Messages expire, and lanes retire, at about one generation of lineage each second or two. After a forgotten group is deleted, a family of 300 generations therefore takes five to ten minutes to clear.
A front is for each family, so a group that is behind in a thousand families has a thousand fronts, each asking once a second.
Work that runs each second, or with each heartbeat, is still linear in the lanes that are retained: three nodes with 5,300 lanes and 100 messages a second used 0.1 cores each.

## Two hours on real processes

`bench/workloads/two-hours.yaml`: three nodes, 3,000 messages a second, a sale of 40,000 a second every two minutes, a new producer every second, and a retention of five minutes. Every message is checked.

It runs twice, on two VMs. Heap in use is a sawtooth of garbage (27 to 179 MB in a three-minute trial), and shows nothing about a leak. The live heap needs a full collection, whose pause spoils the latencies.
So one run is left alone and is judged on latency, and the other is collected every 30 s.

The criteria were fixed beforehand. No figure's mean over the last 20 minutes may be 10% above that of the second 20. The medians of the last ten sales must be within 20% of the first ten's.

The full run, at c79de7e, met them. It was safe: 58,330,099 messages were sent, acknowledged and delivered once each, through 60 splits and 60 merges. These are node 1's means for each 20 minutes, and the medians of each ten sales:

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| RSS, MB | 555 | 692 | 729 | 731 | 733 | 735 |
| live heap, MB, in a second run with forced collections | 42.5 | 44.7 | 43.8 | 45.7 | 46.1 | 48.2 |
| files | 43 | 47 | 48 | 47 | 46 | 46 |
| disk, MB | 856 | 979 | 981 | 980 | 992 | 976 |
| time to split, ms | 342 | 348 | 344 | 330 | 337 | 344 |
| other keys' worst second, ms | 24 | 26 | 17 | 20 | 28 | 23 |

The live heap rose by 5 to 8% on all three nodes. That is within the criterion, but it is a rise, and we did not look at the histograms. Promise 6 missed in 26 of 7,200 seconds, at worst 86 ms; the host stole up to 51% of the CPU.
The code of this run predates the rewrites of delivery, relays and load control.

In the run that is left alone, RSS rose from 545 to 722 MB by the 27th minute, as G1 grew the heap to its limit of 600 MB; it then stayed there, with 168 MB in use.
