# The independent audit

Written by someone who wrote none of Braid, from the design's promises, `docs/` and the public client's Javadoc. The broker's
code and tests, and the bench's checker, were not read. (The client's public package was read whole, bodies included.)
There was no README or `docs/guarantees.md` yet. A second outsider listed what they add, and made [the second check](#the-second-check).
A third did the same after the next round of work: [the last check](#the-last-check). A fourth repeated it [after the crash's fix](#after-the-crashs-fix),
a fifth [after the third round](#after-the-third-round), a sixth [after its last two fixes](#after-the-last-two-fixes), a seventh [after the fourth round](#after-the-fourth-round),
an eighth [after the fix for second sales](#after-the-fix-for-second-sales), a ninth [after the fifth round](#after-the-fifth-round),
and a tenth, who extended it, [after the production round](#after-the-production-round).

`audit/run` repeats it on one machine. [Its README](../testing/audit/README.md) has the plan of faults for several.

## What is promised

| where | promise | rule |
| --- | --- | --- |
| 1 | An acknowledged message is synced on two replicas, and is never lost while a majority survives; a wiped or old disk is not believed | `ACKNOWLEDGED_IS_STORED`, under power loss, wipes and rollbacks |
| 1 | Replicas are on distinct machines, and there are never four voters | `REPLICAS_APART` (by the directory) |
| `Handler` | Nothing is skipped; delivery is at least once | `STORED_IS_DELIVERED` |
| protocol | What is delivered is what was sent, and stays at its lane and offset | `INTACT`, `DELIVERED_IS_STORED` |
| 2, `UNKNOWN` | A sub-key is delivered in one producer's send order, failed sends included | `SEND_ORDER` |
| 2 | It is delivered in acknowledgement order, across producers; so too in a group that is not strict | `ACKNOWLEDGEMENT_ORDER` |
| 2, `Producer` | No gaps: if a send fails, so do those queued behind it | `NO_GAPS` |
| design | A range changes hands only once it is returned, or its lease has run out | `ONE_CALL_AT_A_TIME` |
| 3 | All ancestors' messages come before a child's, across a group's workers | `PARENTS_FIRST` |
| 4 | A retry never stores a second copy | `STORED_ONCE` |
| 4, `Producer` | Every delivery has the ID given at the send: the producer's, and its count from 0 | `SAME_ID` |
| 5 | Every send is answered; every error says "not written" or "unknown" | `ANSWERED` |
| 5, `NOT_WRITTEN` | "Not written" is never stored | `NOT_WRITTEN_IS_TRUE` |
| 5 | A write waits at most 5 s in a split, a merge or a failover | `BRIEF` |
| 6 | Other keys keep p99 under 50 ms, to acknowledgement and to delivery; a follower, a relay, the controller, a clock or a rolling restart excuses nobody | `QUIET` |
| 7 | Each position has exactly one open lane, and a message is stored in a lane that owns it | `OWNED` |
| glossary | Children tile their parents, one epoch later; no ID is reused, and no lane is sealed twice | `LINEAGE` |
| operations | A cluster comes back by itself from power loss, and replaces a node that is gone | `RECOVERS`, and `cluster health` at the end |
| design | Lanes split and merge with no operator | `EXERCISED` |

**Promised, and not checked here:** zones; damaged files and the scrub; a failed fsync stops the node; retention spares unread messages;
`seekGroup`, `drainNode`, `vouch`, and adding a node; a retry older than the producer window; a handler that throws or hangs; a
redelivery's order; a stopped group never slows producers; the speed of draining a backlog; no map is fetched for a seal; bounds on
connections, lanes and memory; TLS and access rules; any rate above 3,500 messages a second.

### What the README and `docs/guarantees.md` add

Their seven promises are those above. These are their further claims.

| where | claim | does the driver check it? |
| --- | --- | --- |
| opening | 1 to 4 and 7 hold under any crash, partition, delay or clock | Yes, for the faults below. Clocks are stepped, never sped up: the 10% bound is not tried |
| 1, README | A restarted replica waits for both others, which "costs time, never data" | Yes, the data: `audit/run`'s last fault |
| 1 | A full disk refuses writes | Only in run 5, and only that nothing is lost |
| 1 | A group that starts at the end is owed all that is sent after its creation is answered; so is a seek | No: every group starts at the beginning |
| 1 | Retention after 24 hours; zones; a failed sync; `vouch` and `trust-disk` | No |
| 2 | Order is that of first deliveries, across a worker's crash | Yes, by the rules of order |
| 2 | After a crash, slices replay in order from their committed progress | No: only that replays are intact, and never overlap |
| 2 | A failed send fails all that producer's unanswered sends to the lane | In part: `NO_GAPS` looks within one sub-key |
| 2 | A worker checks its 2 s lease before each call | In part: `ONE_CALL_AT_A_TIME`, with workers that crash or lose a leader, but never freeze |
| 2 | One sub-key is never split | Yes: `OWNED` |
| 2 | Nothing comes for about 3 s after a seek or a re-creation; a handler that throws is offered the message for ever | No |
| 3 | A group that is not strict keeps promise 2 | Yes |
| 4 | A producer is remembered for 2 minutes, and an older retry is never stored twice | No: no send waits that long |
| 5 | A silent leader is replaced after 0.7 s; a send is retried for 60 s | In part: `BRIEF` allows 5 s, and `ANSWERED` 65 s |
| 5 | Overload is pushed back on | No |
| 6 | Lane-mates stay quiet in a split or a merge; a failure touches only what that node led | Yes: `QUIET`, on separate machines |
| 6 | A leader with a slow disk hands over, if a follower's is quick | `QUIET`, from 5 s after the disk slows |
| 6 | Splitting stops at a depth of 16, or at 2,048 more lanes | No |
| 7 | Seals go on while the controller is down | No: nothing times a seal |
| README | A sale of 250,000 events a second | No: 2,500, on slow workers |
| README | The quick start, the demo, and a client on Java 17 | No |

### What the documents have added since

Listed at baa391f. The seven promises are unchanged, and so is the checker. These figures come from its histories and the nodes' logs, unless they say otherwise.

| where | claim | result |
| --- | --- | --- |
| 2 | After a seek, a group waits under a second | Held: 189 to 659 ms in 20 seeks, each followed by an exact replay. That was a throwaway client, with no load or fault |
| 1 | A group that starts at the end is owed what follows its creation (not new, but never checked) | Held, 10 times in 10, by the same client |
| 5 | A leader whose process has ended is replaced at once | Held: the worst write waited 194 ms (run 17). After a power loss it waited 732 ms (run 15) |
| 6 | A leader whose round trips take over 75 ms gives way within about 2 s | Held: 0.8 s in run 15, and within 1.3 s in run 18 |
| 6 | One that loses 10% of its packets gives way in about 5 s | **Once in three**: 3.9 s in run 15. In runs 18 and 21 it led through all 8 s of losses |
| 6 | One with a slow disk hands over | Held in both: within 0.9 s, and no write waited over 40 ms |
| protocol | A producer turns to another relay when its own is ignored | Too late for promise 6 in run 15. Fixed in 356e072, and held in run 18 |
| 2, 5 | 3 s for a seek just after a failure; a second failure stops a log until the node returns | The first is not checked. In the second, writes waited up to 6.8 s, and none was lost |
| README, protocol | 300 brokers were safe; windows narrow under overload | Not checked |
| operations, security | A flood leaves the page cache; the HTTP port's bounds; the steps to install; the alerts | Not checked |

### What the third round added, and what these lists had missed

The seven promises, the driver and the checker are still unchanged.

| where | claim | does the driver check it? |
| --- | --- | --- |
| 4 | A wrong clock never causes a second copy; it may only make a send "unknown" sooner | In part: `STORED_ONCE`, with one clock an hour out for 6 s, and no answer lost meanwhile |
| 6 | A leader that loses 10% of its packets gives way in 3 to 5 s, unless its traffic has surged | No rule does. It is read from the history |
| 6 | The stall at a hand-back after a partition is fixed | Yes: `QUIET`, after three partitions |
| architecture | A node that has just started gets no log or lane for 7 s | No rule does. Its logs are read from the history |
| architecture | A cliff is believed in 10 ms; lane-mates are redirected first | Only by their effect: `QUIET`, in a sale's first second |
| 6, protocol | A split key's sends may wait 20 ms for a packet and about a second for a redirect, and are sure of a quarter of a log that is behind | Only that they wait under 5 s: `BRIEF` |
| architecture, protocol | A log that is late for a second sheds lanes, which later go home | No: the load is too light to aim at it. Any move is held to the rules of order and `LINEAGE` |
| architecture | Reading a backlog yields to commits; a silent follower is read around | No: no group falls far behind |
| protocol | A client hangs up on a node that ignores it for 3 s | Only by its effect: `QUIET` |
| design | A merge never goes below the topic's starting lanes; a burst of resends is not heat; a worker shares its time fairly among its slices | No |
| design | A replica is replaced at a pace that keeps promise 6 | Yes: `QUIET`, after the machine is destroyed, but with little to copy |
| design | A single node says that it is unreplicated; an empty disk never founds a log | The second only: `audit/run`'s wipe |

### What the fourth round added

Listed at 13c8f65, and the last two rows at 8d91de9. The seven promises, the driver and the checker are still unchanged.

| where | claim | does the driver check it? |
| --- | --- | --- |
| protocol | `Moved` settles the sends in doubt on each lane that it names, and they may get no other answer (it used to settle nothing) | Only by its effect: a wrong settlement would break `ACKNOWLEDGED_IS_STORED`, `NOT_WRITTEN_IS_TRUE`, `STORED_ONCE` or `NO_GAPS`, and a missing one `ANSWERED` or `BRIEF`. Run 32 had 86 moves, but the history does not say whether `Moved` settled any send |
| protocol | `Moved`, like `Sealed`, says how far back its lanes remember | No: no send is that old. Nor does any rule object to a needless "unknown" |
| 6 | A leader with a slow disk keeps its logs if no follower's is quick | No: only one disk is slowed |
| 6 | When a log is behind, other lanes may take three quarters of each entry from a split key (reworded) | Only that its sends wait under 5 s: `BRIEF` |
| architecture | Reads of a backlog start one at a time, halve when commits slow, and pause to see whether that helps; a slow slice leaves its pack | No: no group falls far behind |
| architecture | One rule for restarts covers a torn tail, damage, a rollback and an empty disk | In part: `ACKNOWLEDGED_IS_STORED`, under power loss, a wipe and rollbacks. No block is torn or damaged |
| architecture | A node that has been down for 30 s has its replicas replaced | That it happens: `cluster health` at the end. No rule times it |
| operations | A segment is at most 1 GiB, and its index takes 24 bytes a message | No |
| performance, scale | An idle node's memory, CPU and time to start; what forming and idling cost at 300 nodes | No |
| 6 | A sudden flood is believed at once in a lane that is 150 ms old (it was about a second) | Only by its effect: `QUIET`, when a sale meets a new lane. The load does not aim at that |
| protocol | A send that a merge or a move promptly turns away is fresh again, and so counts as heat | Only by its effect: `QUIET`, as a key's next sale begins, and with only eight producers. No rule objects to a needless split |

### What the fifth round added

Listed at 04ae3f0. The seven promises, the driver and the checker are still unchanged.

| where | claim | result |
| --- | --- | --- |
| architecture | A node that has just started gets no log back for 7 s, nor until it has rehearsed | Held, by the nodes' logs, in all 21 hand-backs after a restart that they show in runs 36 and 38 and [three workloads](failover.md#faults-at-splits-merges-and-drains). It may still win an election meanwhile |
| 1 | A power cut alone never counts as damage | Not contradicted: in run 36's seven power losses every replica came back unaided. But these disks tear no block, and nothing shows that one left a hole |
| 1 | A hole is damage if a later entry says that it was synced; other damage is safe while both other replicas answer | In part: `ACKNOWLEDGED_IS_STORED`, under a wipe and rollbacks. The three workloads each corrupted a disk, and were safe by the bench's checker |
| 1 | Vouching for a disk with a hole loses one acknowledged entry at most | Not checked: the driver never vouches |
| 1, README, operations | Nobody may vouch for a damaged or empty disk; if another replica is gone for good, the log stays stopped | Not checked |
| 5 | In the audit, a single fault has cost a write 2.0 s at most | Still true on separate machines: 1.1 s in run 36 |
| architecture | A late log sheds lanes only to logs that are keeping up | Not checked: the load is too light to aim at it |
| scale | With 300 nodes, every write is saved 1.1 s after a zone is lost | Not checked: it is a figure from the simulator |

### What the production round added

Listed at a575283, from the design's nine promises and `docs/guarantees.md`. **The driver and the checker were extended**, for the first time: see [how it is judged](#how-it-is-judged).

| where | claim | does the record judge it? |
| --- | --- | --- |
| 2 | No sub-key is in two handler calls at once, unless a worker has failed; nor when a worker leaves, or its slice's leader changes | Yes: `ONE_CALL_AT_A_TIME`, with batches, concurrent calls, calls of 3 s, and workers that crash or close. No worker is frozen or cut off from every node |
| 2 | A batch holds a sub-key's messages in order; after a crash, slices replay in order | Yes: `REPLAY_ORDER`. Not that a replay starts at the committed progress, which a client cannot see |
| 2 | A handler that throws is offered the message again, and its sub-key waits; a failed batch is bisected | Yes, for messages that fail once: only a call that returned counts as a delivery. Not that other sub-keys go on |
| 2 | A failed send pauses its sub-key until `resume` | Yes: `PAUSED_AFTER_FAILURE`. Not the other way out, which is to resend the failed messages |
| 3 | Ancestors are handled first, also by batch and concurrent handlers | Yes: `PARENTS_FIRST` now requires that the ancestors' calls have **ended** |
| 1 | No wall clock deletes anything; a clock that jumps harms nothing | In part: two running clocks jump by an hour, which is far less than the retention |
| 1 | A replacement loses nothing | Yes, for one destroyed machine, with no second fault during it |
| 1 | One disk acts as a node; a log never reopens from one copy; read errors; full disks; quotas; a limit on lag; deletes; seeks | No |
| 2 | `handlerTimeout`; asynchronous handlers; the wait after a seek | No |
| 4 | Cloned producers; commands run at most once; the bound on remembered producers | No |
| 5 | It covers a leader that clients cannot reach, and a cut link between nodes | In part: `BRIEF`, when a node is cut off one way or both. No single link is cut, and no node is cut from clients alone |
| 7 | A merge across logs freezes its parents, and is committed or called off | By its effect: `OWNED`, `LINEAGE` and `BRIEF`. No fault is aimed at one |
| **8** | Nothing grows with age; disk use follows retention | **No, none of it.** A run lasts five minutes, trims nothing, and records no heap, file or checkpoint |
| **9** | No client, topic or group can stop a node or harm another | **Almost none of it.** There is one topic, no TLS and no hostile client. Three groups crash, throw or stall beside the two that `QUIET` times. `docs/guarantees.md` says that this promise is not yet kept in full |
| exceptions | Skipping, dead letters and their release | No |

## How it is judged

Eight producers (two give up after 700 ms, and one relays) send 1,000 messages a second for 500 quiet merchants, and 2,500 more for a hot
one in 6 s of every 17. Three groups of ten 1 ms workers read them: one strict, one not, and one whose workers crash every 7 s.
At the end every lane is read whole. All clients share one clock.

From run 40 there is more. A ninth producer sends 100 a second, gives up after 700 ms, and never resumes a failed sub-key. Two more strict groups have three workers each: one takes batches,
four calls at a time, and loses a worker to a crash every 7 s; the other makes 32 calls at a time, and closes a worker every 7 s. In both, one message in 1,009 fails once, and one in 20,011 takes 3 s, which is
longer than a lease. Only such a slow call may be overlapped, by another worker, and only if its own was crashed or a node failed meanwhile. The last fault, a frozen node, is new too.
So times are not strictly comparable with earlier runs'. `CheckerTest` shows that each new rule catches a doctored history, and that each excuse is no wider than this.

Promise 6 is held to **each second's** p99, after 5 s of warm-up. A key is excused only if the failed node led its lane or a recent
parent, and only for the fault's first 5 s (and one more, since its start is known only to the second). While a log has no majority, and for 5 s after, its keys' times are reported and not judged.
A send that fails misses promise 6; for promise 5 it waits until its producer has a later one saved in that lane.
The runs below were judged more loosely: a leader's keys were excused for as long as it led, a fault on two nodes excused every key until 10 s after it, and a failure counted as an answer.

## Results

Every run is here. "Safe" means that every rule held but `BRIEF` and `QUIET`. The separate machines were small VMs (4 cores a node), whose
network is tunnelled and now and then loses packets by itself; times there are from single runs.

| run | commit | where, and faults | sends | result |
| --- | --- | --- | --- | --- |
| 1 | 829beb9 | one machine at load 100 to 128: kill, pause, wipe, graceful restart, rollback, kill all. The load ended before the last fault | 277,500 | **Failed** `SEND_ORDER` 10 times, all ties of the audit's own clock. Otherwise safe. An election storm (finding 4) |
| 2 | 2e24770 | the same, and a rollback while the other holder is paused | 277,500 | safe |
| 3 | 9a84d5e | as 2 | 277,500 | safe |
| 4 | 829beb9 + a JVM flag | four machines, 13 faults: power loss on one, two and all; a partition, full and each way; 10% loss; 200 ms delay; a 20 IOPS disk; clocks 1 h ahead and behind; a bad network everywhere; a machine destroyed | 485,000 | **Failed** `QUIET` in 11 of 213 s, and the rules of order 33 times, all ties of the clock. Otherwise safe. Worst write in a single fault: 2.0 s |
| 5 | as 4, with the clock mended | three machines: a rolling restart, a pause, a full disk, a 10 IOPS leader, five power losses of all in 15 s | 235,000 | Safe; worst write 0.8 s. **Failed** `QUIET` in 5 of 103 s |
| 6 | as 5, with no fsync | three machines: one clock 25 h ahead for 12 s | 92,500 | safe |
| 7 | 03d3249 + two unshared commits (5a42053) | as 4 | 485,000 | Safe; worst write in a single fault 1.4 s. **Failed** `QUIET` in 8 of 213 s |
| 8 | as 4, **with no fsync** | power loss on all three | 65,000 | Failed, as it should: the topic and all 12,601 acknowledged messages were lost |
| 9 | as 7, **with no fsync** | the same, 17 s after a `sync` by hand | 75,000 | The checker crashed; mended, it found 31,938 of 59,111 acknowledged messages lost |
| 10 | 9735e66, **with no fsync** | as 9 | 75,000 | Failed, as it should: 30,619 of 58,687 lost |
| 11 | 6844211 | as 2, at load 47 | 277,500 | safe |
| 12 | 6844211 | as 4 | 485,000 | Safe; worst write in a single fault 1.9 s. **Failed** `QUIET` in 15 of 213 s |
| 13 | 6844211, **with no fsync** | as 9 | 75,000 | Failed, as it should: 32,248 of 66,553 lost |
| 14 | 6844211 | three machines: only a rolling restart, one node every 10 s, each down for 2 s | 92,500 | Safe; no send failed; worst write 48 ms. **Failed** `QUIET` in 2 of 48 s |
| 15 | baa391f | as 4 | 485,000 | Safe; worst write in a single fault 1.6 s. **Failed** `QUIET` in 18 of 213 s |
| 16 | baa391f, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,839 of 59,219 lost |
| 17 | baa391f | as 2, on an idle 8-core VM | 277,500 | safe |
| 18 | 356e072 | as 4 | 485,000 | **Failed: a node crashed by itself**, and two logs stopped for good. Six rules broken; nothing proved lost. [See below](#after-the-relays-fix-a-crash) |
| 19 | 356e072, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,540 of 59,126 lost |
| 20 | 356e072 | as 17 | 277,500 | safe |
| 21 | 4dc82f2 | as 4 | 485,000 | Safe; worst write in a single fault 1.0 s. **Failed** `QUIET` in 8 of 213 s |
| 22 | 4dc82f2, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,796 of 68,153 lost |
| 23 | 2debcbf | as 2, at load 13 to 22 | 277,500 | safe |
| 24 | 2debcbf | as 4 | 485,000 | Safe; worst write in a single fault 1.0 s. **Failed** `QUIET` in 5 of 213 s |
| 25 | 2debcbf, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,721 of 57,982 lost |
| 26 | b8a6e3e | as 2, at a load of about 50 | 277,500 | safe |
| 27 | b8a6e3e | as 4 | 485,000 | Safe; worst write in a single fault 1.1 s. **Failed** `QUIET` in 6 of 213 s |
| 28 | b8a6e3e, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,881 of 60,295 lost |
| 29 | 22c984d, run by its author | four machines: only a rolling restart, one node every 18 s, each down for 2 s | 185,000 | **Passed**, `QUIET` too: 28 ms at worst in 99 s. No send failed |
| 30 | 22c984d, run by its author | as 4 | 485,000 | Safe; worst write in a single fault 1.1 s. **Failed** `QUIET` in 1 of 213 s |
| 31 | 13c8f65 | as 2, with 24% of its CPU stolen | 277,500 | safe |
| 32 | 13c8f65 | as 4 | 485,000 | Safe; worst write in a single fault 1.0 s. **Failed** `QUIET` in 3 of 213 s |
| 33 | 13c8f65, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,516 of 59,736 lost |
| 34 | 8d91de9 | as 4 | 485,000 | Safe; worst write in a single fault 1.0 s. **Failed** `QUIET` in 1 of 213 s |
| 35 | 8d91de9 | as 2, with 28% of its CPU stolen | 277,500 | safe |
| 36 | 04ae3f0 | as 4, with 22% of node 1's CPU stolen | 485,000 | Safe; worst write in a single fault 1.1 s. **Failed** `QUIET` in 21 of 213 s |
| 37 | 04ae3f0, **with no fsync** | as 9 | 75,000 | Failed, as it should: 31,879 of 59,886 lost |
| 38 | 04ae3f0 | as 29 | 185,000 | **Passed**, `QUIET` too: 27 ms at worst in 99 s. No send failed |
| 39 | 04ae3f0 | as 2, at the lowest priority and a load of about 25 | 277,500 | safe |
| 40 | a575283 | as 4, with the extended load, and a frozen node at the end | | **No verdict.** Another job was started on its machines by mistake, and released them before the driver had ended |
| 41 | 0d315de | as 40 | 548,000 | Safe; worst write in a single fault 1.3 s. **Failed** `QUIET` in 20 of 233 s |
| 42 | 0d315de, **with two bugs planted in the client** | three machines: one node frozen for 3 s | 79,500 | Failed, as it should: `ONE_CALL_AT_A_TIME` 16 times, and `PAUSED_AFTER_FAILURE` 157 |
| 43 | 0d315de, **with no fsync** | as 9 | 79,500 | Failed, as it should: 32,733 of 62,029 lost |
| 44 | acc6759 | as 40 | 548,000 | Safe; worst write in a single fault 1.0 s. **Failed** `QUIET` in 29 of 233 s |

With fsync, no acknowledged message was lost, doubled or reordered. The cluster served again within 2 s of its nodes' start after a power loss,
and replaced the destroyed machine's replicas in 32 s.

### Findings of runs 1 to 10

1. **Promise 6 breaks when a partition heals** (runs 4 and 7, four times in four). About 4 s later the node is handed its log back, and that log's
   keys stall for 1.1 to 1.9 s, with no fault in force. The likely cause: the clients' connections to it are still in TCP's back-off.
2. **A rolling restart misses promise 6** (run 5): 54 ms at a hand-back, and 240 to 490 ms for 3 s while one node was down. Cause unknown.
3. **A relaying producer stalls with its relay** (run 4), on logs that are well: for 1.9 s, and for 205 ms.
4. **Elections feed on a starved machine** (run 1): after one restart, all five logs held them for 33 s, log 0 going from term 4 to 62, and a write waited 35 s.
5. **A leader whose network is slow or lossy never gives way.** With 200 ms of delay its keys wait up to 1.6 s to be saved and 3.7 s to be delivered; with 10% loss,
   up to 4.2 s. The checker excuses these keys, as led by the failed node.
6. Single seconds of 70 to 260 ms have no known cause. Those in run 7's slow disk came with bursts of TCP retransmissions, so some may be the VMs' network.

### The second check

Runs 11 to 14 were made once each, after the first round's last fix, by a second outsider. The driver's load and limits were unchanged.
**Promises 1 to 5 and 7 held. Promise 6 did not**, and missed more seconds than in run 7, though by less: 488 ms at worst, against 1.2 s.

| bad seconds | worst p99 | what happened |
| --- | --- | --- |
| run 12: 28, 45, 62, 113, 130; run 14: 28, 45 | 54 to 144 ms, to delivery only | **Each is the first second of a sale.** Run 7 missed none of these five, and split 58 times to this run's 16. So the hot key's lane-mates may now wait longer for a split; the cause was not traced |
| run 12: 95 to 101 | 488 ms | Finding 3 is open. With node 2 delayed by 200 ms, the relaying producer, and no other, was slow on a log that node 4 led |
| run 12: 102, 103 | 365 ms | As that delay ended, deliveries were late on other nodes' logs too. Cause unknown |
| run 12: 30 | 107 ms | A log was handed back to the node that had lost power |

- Finding 1 was not seen again, after any of the three partitions.
- Finding 2 was not seen again: run 14's acknowledgements all came within 48 ms, and its two bad seconds were sales.
- Finding 4 was not tried again: no machine was as starved.
- Finding 5 is open, and worse. The delayed leader's keys waited up to 1.9 s to be saved and 6.1 s to be delivered.

### The last check

Runs 15 to 17 were made once each, at the end of the second round, by a third outsider. Load, faults, limits and seed were unchanged.
**Promises 1 to 5 and 7 held. Promise 6 did not, and did worse than in run 12**: 18 bad seconds against 15, and 1,493 ms at worst against 488.
The one node whose figures survive had 2% of its CPU stolen.

| bad seconds of run 15 | worst p99 | what happened |
| --- | --- | --- |
| 63 to 71 | 1,493 ms | **New.** For all 8 s that node 3's peers could not hear it, the relaying producer, and no other, was slow on a log that node 2 led. Half of its sends took over 50 ms, and the worst 1.6 s. Probably its relay was node 3, which still answered clients, and it kept going back to it |
| 89 to 91 (counted as four: two phases share one) | 631 ms | **Finding 1 is back.** Log 4 was handed back to the node that had been deaf, 3 s after the healing. One direct producer could not get through for 2 s, and 91 of its sends failed at their 700 ms deadline |
| 28, 45, 62, 130, 147 | 56 to 177 ms | **Still the first second of a sale**, in 5 sales of 15; in all but one, to delivery only. Run 17, whose times are not judged, shows the same |

- Finding 5: the slow and the lossy leader both gave way (but see run 18). The delayed one's writes waited 1.3 s at most.
- Finding 3 is half closed: a relay that was 200 ms late cost nobody a bad second. One that is cut off from its peers does.
- Finding 2: run 17's one graceful restart held no write over 48 ms. Run 14 was not repeated, and finding 4 was not tried.

### After the relay's fix: a crash

The relaying producer's stall was reproduced and fixed (356e072), so the audit was repeated. That stall was gone. But 19 s after node 4 was destroyed, in a sale,
**node 2 stopped itself**: a sort in `DeliveryManager.tick` threw "Comparison method violates its general contract". Its key is computed at each comparison, from a cost that is
refreshed by the clock. The simulator's clock stands still during a task, so no seed could find that. The sort dates from the broker's first commit.

Two logs had now lost two replicas, and had no leader. 22,495 sends waited over 5 s, most of them to their 60 s deadline. The driver could not read those logs, so the checker reported `RECOVERS`,
`BRIEF`, `QUIET`, `OWNED`, `DELIVERED_IS_STORED` and `ACKNOWLEDGED_IS_STORED` (354,116 messages) as broken. **The run failed.**

Restarting node 2 did not help, since it waited for node 4, as documented. After `node vouch` the cluster was healthy, and a new group read the topic:
all 452,770 acknowledged messages came once each, and none of the 31,520 that were "not written".

Before the crash, 13 seconds missed promise 6, and the worst write in a single fault waited 1.6 s.

| bad seconds of run 18 | worst p99 | what happened |
| --- | --- | --- |
| 49 to 51, 77 to 80 (counted as nine) | 702 ms | Finding 1, twice: one or two producers stalled for 3 s on a log that had just been handed back after a partition |
| 28, 45, 113, 130 | 53 to 113 ms, to delivery only | The first second of a sale |

### After the crash's fix

The sort was mended in 4dc82f2. A fourth outsider made runs 21 and 22, once each, with load, faults, limits and seed unchanged. The run on one machine and the seeds were not repeated.
**Promises 1 to 5 and 7 held. Promise 6 did not**: 8 bad seconds, and 214 ms at worst. Two of the nodes had 2% of their CPU stolen.

All 481,309 acknowledged messages were stored once and delivered in order, and none of the 3,519 that were "not written" was stored. The cluster ended healthy, on three nodes.
No surviving node's log shows a crash; the destroyed one's went with it. The crash came in only one of five such runs before, so one run without it proves little: the fix has [a test of its own](clocks.md).

| bad seconds of run 21 | worst p99 | what happened |
| --- | --- | --- |
| 28, 45, 62, 79, 113, 130, 232, 249 | 59 to 214 ms, to delivery only | **Each is the first second of a sale**: 8 sales of 15, against 5 in run 15 and 4 before run 18's crash. Acknowledgements kept p99 within 28 ms |

- Finding 1 was not seen, after any of the three partitions. Nothing was done about it since run 18, so it is still open.
- Finding 3 was not seen, with a relay late or cut off.
- Finding 5: the delayed leader gave way in 1.3 s, and the one with a slow disk in 1.0 s. **The lossy one led through all 8 s again**; its writes waited up to 0.7 s.
- With several nodes down at once, which promise 5 does not cover, writes waited up to 7.6 s.

### After the third round

A fifth outsider made runs 23 to 25, once each, when the code was frozen. Load, faults, limits and seed were unchanged.
**Promises 1 to 5 and 7 held. Promise 6 did not**: 5 bad seconds, and 169 ms at worst. The three nodes that survived had under 1% of their CPU stolen.

All 481,670 acknowledged messages were stored once and delivered in order, through 16 splits, 110 moves and 81 merges. None of the 2,769 that were "not written" was stored.
The cluster ended healthy, on three nodes, whose logs show no crash; the destroyed one's log went with it.

| bad second of run 24 | p99 | what happened |
| --- | --- | --- |
| 26 | 58 ms, to acknowledgement and delivery | Node 1 had no power, and had yet to be started. 16 sends made within 40 ms were late, on the log that node 3 led and on the one that had failed over. Probably node 3 stalled, with no third replica to cover for it: it had the most CPU stolen, and retransmitted 3 packets in about that second. Not proved |
| 28 | 73 ms, to delivery | A sale began, just after node 1 restarted. Two lanes split, the later after 290 ms, and 21 of their lane-mates' messages were late |
| 62 | 62 ms, to delivery | A sale began, 3 s after a partition healed. Its lane split after 230 ms; 16 late |
| 79 | 82 ms, to delivery, in the strict group only | A sale began, and its lane split after 190 ms; 18 late. They were sent before that second's fault began |
| 130 | 169 ms, to delivery | A sale began, 2 s after a clock was put right. Its lane split after 250 ms; 34 late |

- **A sale's first second is still the weak spot**: 4 sales of 15, against 8 in run 21. Every unexcused message that was late in them was in a lane that split, or in its children.
  A fifth, at second 181, reached 75 ms, but within 10 s of a fault on all nodes, where times are not judged.
- The sales are unequal tests. Orders left open by the last sale go on in the next, so the new merchant's rate climbs for a few tenths of a second. And in six sales its lane held no quiet key's message.
- Finding 1 was not seen, after any of the three partitions, nor was finding 3.
- Finding 5: **the lossy leader gave way in 2.5 s**, the delayed one in 0.6 s, and the one with a slow disk within 1 s.
- A node that restarted while others led got its logs back after about 8 s, three times in three. The destroyed machine's replicas were replaced in 32 s.
- With several nodes failing at once, which promise 5 does not cover, writes waited up to 6.6 s.
- Run 23's times are not judged, since its machine was shared. It had 7 bad seconds after warm-up, 186 ms at worst, which were not traced.

### After the last two fixes

`Meter` and `Strain` were then mended, so a sixth outsider made runs 26 to 28, once each. Load, faults, limits and seed were unchanged.
**Promises 1 to 5 and 7 held. Promise 6 did not**: 6 bad seconds, and 175 ms at worst, which is no better than run 24.

All 481,551 acknowledged messages were stored once and delivered in order, through 18 splits, 110 moves and 89 merges. None of the 3,002 that were "not written" was stored.
The cluster ended healthy, on three nodes, whose logs show no crash; the destroyed one's log went with it.

| bad second of run 27 | p99 | what happened |
| --- | --- | --- |
| 28 | 66 ms, to delivery | A sale began, just after node 1 restarted. The 14 late messages shared a lane with the last sale's open orders, which was seen to split 150 ms in |
| 79 | 73 ms, to delivery | A sale began, 1 s after its log was handed back. The split was seen 270 ms in; 13 lane-mates' messages were late |
| 94 | 85 ms to acknowledgement, 87 to delivery | No fault and no sale. Log 4 alone stalled for about 90 ms, 1 s after logs 0 and 1 were handed back to node 1; 18 late |
| 98 | 52 ms to acknowledgement, 56 to delivery | Node 2 was delayed by 200 ms, and had given way. 13 sends made within 30 ms were late, on three logs that others led |
| 113 | 72 ms, to delivery | A sale began while node 3's disk was slow, on a log that node 2 led. The split was seen 460 ms in; 13 lane-mates' messages were late |
| 232 | 175 ms, to delivery | A sale began while the destroyed machine's replicas were yet to be replaced. The split was seen 600 ms in; 28 lane-mates' messages were late |

- A sale's first second missed in 4 sales of 15, as in run 24.
- The causes of seconds 94 and 98 are not proved. The clients' machine retransmitted over 20 packets in about each, and none in most seconds nearby, so it may be the VMs' network.
- Findings 1 and 3 were not seen. The lossy leader was seen replaced within 3.7 s, the delayed one within 1.6 s, and the one with a slow disk within 1 s.
- With several nodes failing at once, which promise 5 does not cover, writes waited up to 7.2 s.
- Run 26's times are not judged, since its machine was shared and overloaded. It had 38 bad seconds, 36 of them after the last fault, and 606 ms at worst. They were not traced.

### After sales were told from stalls

The late sales were [reproduced in the simulator, and mended](noticing.md#whose-messages-are-they). In run 30 no sale was noticed late, where four to eight had been.

Its one bad second was 232 (101 ms), with a machine destroyed and not yet replaced, so that three logs needed both of their disks. Thirty milliseconds after a split, the two of them
that needed node 1's stopped for 100 ms, and the log that could do without it took 40. So node 1's disk probably stalled, and the others' were slow. What every node does just then is to
save its copy of the directory, with a rename. Nodes now do that half a second later, and in turns. That is a guess, so a node now also logs any sync that takes over 40 ms.

### After the fourth round

A seventh outsider made runs 31 to 33, once each. Load, faults, limits and seed were unchanged.
**Promises 1 to 5 and 7 held. Promise 6 did not**: 3 bad seconds, and 117 ms at worst, against 1 and 101 ms in run 30.

All 482,045 acknowledged messages were stored once and delivered in order, through 18 splits, 86 moves and 73 merges. None of the 2,364 that were "not written" was stored.
The cluster ended healthy, on three nodes, whose logs show no crash; the destroyed one's log went with it.

| bad second of run 32 | p99, to delivery | what happened |
| --- | --- | --- |
| 28 | 50.5 ms | A sale began while node 1 had no power. The last sale's open orders put 69 messages in one lane in 36 ms, and its split was committed 70 ms in; 10 lane-mates' messages were late |
| 96 | 58 ms | A sale began, 0.3 s after logs 0 and 1 were handed back. The new merchant's lane split 170 ms in, at 114% of what it can take; 12 lane-mates' messages were late, and 2 more beside the last sale's open orders |
| 147 | 117 ms | A sale began, with no fault in force, 3 s after a clock was put right. The last sale's open orders put 165 messages in one lane in 77 ms, before it split; 24 lane-mates' messages were late, by up to 160 ms |

- **A sale's first second missed again, in 3 sales of 15**; in run 30 none did. Every late message was in a lane that split, or in its children, and acknowledgements kept p99 within 29 ms.
  They probably waited for the parent's one worker, which takes over 1 ms a message. In second 147 the leader was node 4, whose log is lost, so its reasons are not known.
- Nothing points at the machines. The clients' and the three surviving nodes had under 1% of their CPU stolen, and those three logged no slow sync but on the disk that was slowed.
  The clients, node 2 and node 3 retransmitted one packet between them in those seconds; there are no such figures for nodes 1 and 4.
- Run 30's stall after a split, with a machine destroyed, was not seen: 31 ms at worst. Nor were findings 1 and 3.
- The lossy leader gave way in 3.0 s, the delayed one in 0.6 s, and the one with a slow disk within 1.1 s.
- With several nodes failing at once, which promise 5 does not cover, writes waited up to 8.5 s, against 7.2 s in run 27. Two nodes were off for nearly 6 s, and took 3 s to be ready.
- Run 31's times are not judged, since its host was crowded. About 70 of its seconds were bad, 496 ms at worst. They were not traced.

### After the fix for second sales

Two more causes of late sales were [mended](noticing.md#whose-messages-are-they), so an eighth outsider made runs 34 and 35, once each. Load, faults, limits and seed were unchanged.
The run with no fsync was not repeated: the disk's code has not changed since run 33.
**Promises 1 to 5 and 7 held. Promise 6 did not**: 1 bad second, of 51 ms, against 3 and 117 ms in run 32.

All 482,198 acknowledged messages were stored once and delivered in order, through 20 splits, 88 moves and 75 merges. None of the 2,487 that were "not written" was stored.
The cluster ended healthy, on three nodes, whose logs show no crash; the destroyed one's log went with it.

| bad second of run 34 | p99 | what happened |
| --- | --- | --- |
| 34 | 51 ms to delivery, 46 to acknowledgement | No fault and no sale. Log 1 was handed back to node 1, 7 s after its restart from a power loss. 12 sends made within 33 ms were late, all on that log and all before node 1 said that it led; the slowest took 77 ms |

- The hand-back is the likely cause, but why it took so long is not known. Node 1 logged no slow sync, and had 1% of its CPU stolen over the run; the clients had 2%.
  The clients, node 2 and node 3 retransmitted nothing just then; there are no such figures for nodes 1 and 4. Run 12's second 30 was also a hand-back after a power loss.
- **No sale missed**, and every other judged second kept p99 under 50 ms. But none missed in run 30 either, so one run does not prove the fix. Nor were run 32's three bad seconds all tried alike,
  since the faults drift by a second or so against the sales:
  - Second 28 was judged, and took 22 ms.
  - Second 96 took 76 ms over all quiet keys, and at most 29 ms without those that the delayed leader excused.
  - Second 147 was not judged, since two nodes lost power 0.4 s into it. Its first 0.3 s took 24 ms.
- Findings 1 and 3 were not seen. The lossy leader was seen replaced within 3.2 s, the delayed one within 1.5 s, and the one with a slow disk within 1.1 s. The destroyed machine's replicas were replaced in 33 s.
- With several nodes failing at once, which promise 5 does not cover, writes waited up to 8.2 s.
- Run 35's times are not judged, since its host was crowded. About 100 of its seconds were bad after warm-up, 874 ms at worst. They were not traced.

### After the fifth round

A ninth outsider made runs 36 to 39, once each. Load, faults, limits and seed were unchanged.
**Promises 1 to 5 and 7 held. Promise 6 did not**: 21 bad seconds, and 76 ms at worst, against 1 and 51 ms in run 34.

All 480,269 acknowledged messages were stored once and delivered in order, through 19 splits, 86 moves and 72 merges. None of the 3,746 that were "not written" was stored.
The cluster ended healthy, on three nodes, whose logs show no crash.

| bad seconds of run 36 | worst p99 | what happened |
| --- | --- | --- |
| 28 | 57 ms, to delivery | A sale began while node 1 had no power. The last sale's open orders put 49 messages in one lane in 28 ms, and its split was committed 57 ms in; 11 lane-mates' messages were late |
| 37, 93 | 57 and 51 ms | Log 1 was handed back to node 1, after its power loss and after its lost packets. 12 and 11 sends made within 0.1 s were late, all on that log |
| 39, 40, 42, 45, 49, 53, 57, 115, 211 | 76 ms | Every late message was on a log that node 1 led |
| 72, 73, 116, 117, 235 to 239 | 71 ms | Node 4 was deaf or destroyed, or node 3's disk was slow. Every late message was on a log that node 1 led, or of which it was the only follower left to answer |

- **Twenty of the 21 waited on node 1, whose machine had 22% of its CPU stolen.** Nodes 2 and 3 had 1%, and the clients 3%; there is no figure for node 4. Log 4, the only one with no replica on node 1, had no late
  message in them. So the machine is the likely cause. That is not proved: the stolen time was read only for the whole run, and no older code ran beside this.
- A leader that is only somewhat slow keeps its logs, and is handed them back. Node 1's took 15 ms to acknowledge at the median, and the others' 9 or 10.
- **Second 28 owes nothing to node 1.** It is the old weak spot, a sale's first moments, as in runs 24, 27 and 32.
- The lossy leader gave way in 3.2 s, the delayed one in 0.6 s, and the one with a slow disk in 0.7 s. The destroyed machine's replicas were replaced in 33 s.
- With several nodes failing at once, which promise 5 does not cover, writes waited up to 8.6 s.
- **The rolling restart passed** (run 38). Before it, node 1's machine was exchanged, as well as the destroyed one; the nodes then had 1 to 5% stolen. Each had warmed up 6.1 to 7.0 s after it started,
  and got its logs back at 7.1 s. At the end each led what it had led at first.
- On a busy machine the warm-up waits up to 20 s for a spare core, and so does the hand-back: it came up to 30 s after a start in `faults-at-splits`.
- Run 39's times are not judged, since its machine was overloaded, and every second was bad. When node 3 was killed, node 4 won both its logs 6 s after its own restart, and they fell over 10 s behind.
  Some of those writes then waited through the killing of all nodes, for 22 s in all.

### After the production round

A tenth outsider extended the audit, tried it once on a single node with no fault, and made the runs from 40 on, once each. The faults' marks were written afterwards, from the times at which they were caused.
The client's `Scheduler` was read only after run 41, to plant run 42's bugs.

**In run 41, promises 1 to 5 and 7 held, as far as [the record judges them](#what-the-production-round-added). Promise 6 did not**: 20 bad seconds, and 987 ms at worst, against 21 and 76 ms in run 36.
It says nothing of promise 8, and next to nothing of 9.

All 541,791 acknowledged messages were stored once and delivered in order to five groups, through 16 splits, 12 moves and 37 merges. None of the 5,380 that were "not written" was stored.
Batches reached 500 messages, and 4,240 deliveries were replays. Calls of a sub-key overlapped 50 times, each with a 3 s call of a worker that had been crashed; none needed a node's failure as its excuse.
The cluster ended healthy, and no node logged an error. With several nodes failing at once, writes waited up to 7.1 s.

| bad seconds of run 41 | worst p99 | what happened |
| --- | --- | --- |
| 50, 51 | 987 ms | **Finding 3 is probably back.** As node 3 was cut off from its peers, one direct producer, and no other, waited 1.1 s on the log that node 2 led. Node 2's own partition had healed 6 s before, so it may still have been relaying through node 3 |
| 52, 55 | 70 ms | Node 3 was still cut off, and all producers were slow on the logs that had lost it as a follower |
| 46, 47, 135, 136, 269, 270 | 201 ms | All producers were slow on every log, in a sale. The driver itself was held up for 59 to 104 ms in each pair, so its machine may be the cause |
| 215, 216, 218 to 220 | 97 ms | A sale, just after node 4 was destroyed. Nearly all the late messages were on logs that had only two replicas left |
| 100, 111, 125, 203, 258 | 96 ms | Stalls of 0.05 to 0.6 s on one to three logs. Not traced |

The machines had 3 to 8% of their CPU stolen, and no older code ran beside this, so it does not show whether the code or the machines made the difference.

Run 42 shows that the new rules catch real bugs. In its client, a slice was returned while a call still had its messages (`HeldSlice.isInUse`), and a failed send paused nothing (`PausedSubKeys.isPaused`).
No other rule noticed either. `REPLAY_ORDER` has caught only doctored histories.

### After the production round's last fix

Run 44 repeated run 41 once, on the frozen code. Load, faults, limits and seed were unchanged. The controls were not repeated.
**Promises 1 to 5 and 7 held, as far as the record judges them. Promise 6 did not**: 29 bad seconds, and 167 ms at worst.

All 541,371 acknowledged messages were stored once and delivered in order to five groups, through 17 splits, 7 moves and 33 merges. None of the 5,784 that were "not written" was stored.
7,290 deliveries were replays, and all 16 overlaps were with a crashed worker's slow call. The cluster ended healthy, and no node logged an error. With several nodes failing at once, writes waited up to 7.2 s.

| bad seconds of run 44 | worst p99 | what happened |
| --- | --- | --- |
| 46, 47, 134 to 136, 268 to 270 | 167 ms | All producers were slow on every log, **at the same three points as in run 41**. The driver was held up at two of them. Its own garbage collection is a suspect, since it keeps the history on its heap; that was not logged |
| 215 to 218 | 82 ms | **As in run 41**: the first sale after node 4 was destroyed, on logs that had only two replicas left |
| 79, 80, 82, 85, 86 | 126 ms | Node 1 was losing 10% of its packets. Deliveries were late on logs that it did not lead, mostly log 3; acknowledgements were not. Run 41 had no bad second here |
| 96, 99, 103 | 119 ms | Node 2 was delayed by 200 ms, or had just recovered. Logs that others led were late |
| 20 | 96 ms | Node 1 lost power, and the three logs that it did not lead were late |
| 34, 120, 140, 223, 235, 240, 260, 261 | 82 ms | Stalls of about 0.1 s or less. Not traced |

- Run 41's stall of one producer was not seen. Nothing was done about it, so it is still open.
- The driver's machine had 12% of its CPU stolen, and the three surviving nodes 1 to 5%.
- Both runs missed more than most earlier ones. The load is heavier, and the code of 04ae3f0 was not run under it, so **a regression is neither shown nor ruled out**.

### Where the audit itself was wrong

- Two handler calls in one microsecond were called out of order. A separate script found as many ties as reports (10 and 33), and no forbidden inversion. The clock now never repeats.
- The local load had a fixed length, and a slow run outlasted it. It now stays on until the last fault.
- Run 4's faults began while the driver was still starting, so its first fell at the end of the warm-up. They now wait for the load.
- Parents that were out of range order crashed the checker. They are now reported.
