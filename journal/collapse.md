# Being late must add no load

## The problem
On 300 brokers with 20,000 producers, 5e4459dc fell behind in its first second, 55 s before any sale, and never caught up. Other keys' p99 was 58 s.
It sent 7.1 packets a message, where a skeleton with only the packets and fsyncs sent 3.6. One broker had 11,397 open files.

`sim crowd` reproduces that on 30 brokers, by giving each machine a budget of packets. In its collapse a message cost 6.7 frames of `Locate`, 2.2 of `Reach` and probes,
and 0.7 retries. At full size nearly every send has an outbox to itself. Each late one asked its own questions, and those made other sends late.
Small runs hide this, since their sends share outboxes.

So a simulated producer is eleven cores that share one `ProducerBudget`. That gives it the connections of the full size, and the same rate on each.
The machines' budgets and the cold start were chosen by trial. **The cure has not run on many real machines.**

## The first trial
These are closing p99s in ms, on one seed unless three are shown. ✗ is a backlog that was still growing.

| change to 5e4459dc | cold start | colder | a broker loses 30% |
| --- | --- | --- | --- |
| none | ✗ ✗ ✗ | ✗ | ✗ |
| no `Locate` | 67 | | |
| no `Reach` or hedges | 61 | ✗ | |
| timeouts follow the median delay | 73 | ✗ | ✗ |
| a relay tick of 5 ms, and `Taken` after 20 ms | 60 | | ✗ |
| a budget for `Locate` alone; for `Reach` alone | 678; ✗ | | ✗; ✗ |
| a budget for each kind of question | 71 | 74 | 207 |
| that, borrowed homes, and shedding only above the peers' median | 75, 63, 126 | 67, 68, 110 | 135 |

The cold start still collapsed with no shedding, no hand-overs, no probes, a tenth of the statuses, or a third fewer connections.

## What that trial left wrong
- **It broke promise 5.** On 90 nodes, a producer sends 300 messages as a zone is lost, and then nothing, so it earns little. The table has the longest write in ms.
  Two things mended it. A question that helps earns more. And a producer asks the relay that last saved a send: the one that had last spoken was often cut off, and full of old news.

  | the zone; connections; the producer's distance | 5e4459dc | the trial | now |
  | --- | --- | --- | --- |
  | loses power; 32; near | 966 | 1,037 | 945 |
  | loses power; 14; 60 ms | 1,123 | 3,487 | 1,244 |
  | is cut from clients; 14; 60 ms | 1,929 | 2,413 | 1,283 |
  | is cut from other nodes; 32; near | 2,018 | 2,015 | 1,050 |
  | the same; 14; 60 ms | 1,450 | **6,179** | 1,558 |
  | the same; 2; near | 1,160 | **6,116** | 1,610 |

- **One log with no leader took every `Locate`,** so another log's new leader was never found. Random seeds showed it. Logs now take turns.
- **On slow disks nothing was earned,** and a burst waited 16.6 s on real processes (12.6 s in `BurstOnSlowDisksTest`). The leader's own time no longer counts against an answer, a hedge that wins always earns,
  and one answer from a relay that is cut off moves every outbox. This came after the runs below.
- Resends, retries, dials, tunnels and map fetches had no budget. [The manual](../docs/load-control.md#being-late-adds-no-load) lists them.
- A lossy broker kept relaying, and drew 2,509 connections. Seven seconds after a zone was lost, p99 was still 208 ms. Double load made a write wait 4.5 s.

## What each change gains
Each row takes one change away, on seed 1. The rows are of different builds, all from before brokers judged themselves against their peers.

| change | case | without | with |
| --- | --- | --- | --- |
| the budgets | `cold-start` | collapse, at 57 packets a save | p99 75 ms, 6.8 packets |
| a relay that is overtaken is replaced | `lossy-broker` | it still relays 439 requests in second 8 | 11 |
| a relay names the new leader unasked | `lost-zone` | closing p99 205 ms | 69 |
| coalescing in the producer | `double-load` | closing p99 196 ms, longest write 1,362, 5.22 packets | 62, 656, 5.12 |
| pacing in the relay, and excusing silence by the queue | `double-load`, where brokers fill first | longest write 5,603 ms, 5.77 packets | 3,133, 5.61 |
| both of the last two | `cold-start` | longest write 2,021 ms, 6.96 packets | 1,600, 6.81 |

Neither of the last two prevents the collapse without the budgets. The budgets for resends, retries, dials, tunnels and map fetches were not measured one by one.
Workers' statuses needed none: they were 1,300 a second when calm, 1,500 in a run of double load, and 2,000 in a cold start with 29 seals.

## What failed, and wrong guesses
- **Dialling the leader when no relay has answered for 1 s, or 2 s.** A producer with no token for a question cannot tell a slow leader from one that relays cannot reach, so all dialled: 1,780 connections.
  Waiting for two relays to fail in a row still gave 2,393, on a seed with a long stall. `Reached` now says when the relay last heard from the node, and a node that answers relays is not dialled.
- **Never dialling a follower for a send that is merely late.** A leader across a partition looks the same, and `RelayTest` failed.
- **Judging a queue against the quickest trip of the last minutes.** A way that had grown 200 ms longer was then coalesced for minutes, and `OverloadTest` failed. The base is now that of 4 to 8 s.
- **A budget for replacing dead relays, alone.** Sends queued on a connection that was still being dialled, for 1.3 s. A home that was lost is now avoided until it is welcomed.
- **Less waste at a flooded leader deposed its followers' own logs.** They took their large entries for a faulty network. The trial's code did so in 2 runs of 8, and this code in 3 of 4, until `InboundLoad` allowed for such entries.
- **Making the simulation much cheaper.** Its profile is flat, and no method takes over 7%. The event queue took about a tenth, and now keeps its keys in one array; that was not timed by itself.
  A fifth of the load costs half as much, since Raft's work and the compiler's stay.

## Every run on fresh seeds
These are of 88570cf8, and the verdict's limits were fixed before them. Times are ms. Packets are for each message saved: in the whole run, or before a surge and then in it.

| case | seed | closing p99 | longest write | packets | most connections | seals | elections | redirected | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-start` | 101 | 66 | 1,224 | 6.34 | 929 | 4 | 4 | 4.7% | recovered |
| `cold-start` | 102 | 68 | 1,146 | 6.42 | 934 | 4 | 6 | 4.8% | recovered |
| `cold-start` | 103 | 63 | 1,013 | 6.44 | 918 | 9 | 2 | 9.6% | recovered |
| `cold-start` | 104 | 82 | 1,429 | 6.34 | 965 | 2 | 6 | 2.4% | recovered |
| `cold-start` | 105 | 66 | 949 | 6.21 | 963 | 2 | 4 | 2.0% | recovered |
| `cold-start` | 106 | 65 | 972 | 6.23 | 961 | 4 | 2 | 5.2% | recovered |
| `cold-start` | 107 | 74 | 1,395 | 6.67 | 963 | 5 | 10 | 5.4% | recovered |
| `cold-start` | 108 | 80 | 1,357 | 6.41 | 931 | 7 | 6 | 4.5% | recovered |
| `cold-start` | 109 | 71 | 1,215 | 6.18 | 943 | 2 | 4 | 2.2% | recovered |
| `cold-start` | 110 | 74 | 2,116 | 6.10 | 916 | 1 | 2 | 1.8% | recovered |
| `lossy-broker` | 101 | 66 | 4,897 | 6.76 | 1,544 | 2 | 1 | 2.1% | recovered |
| `lossy-broker` | 102 | 59 | 2,827 | 6.23 | 1,203 | 3 | 2 | 0.3% | recovered |
| `lossy-broker` | 103 | 57 | 4,139 | 6.45 | 1,374 | 0 | 1 | 0.0% | recovered |
| `lossy-broker` | 104 | 76 | 1,876 | 5.94 | 1,005 | 3 | 1 | 1.3% | recovered |
| `lossy-broker` | 105 | 60 | 2,982 | 6.17 | 1,130 | 0 | 1 | 0.0% | recovered |
| `lossy-broker` | 106 | 63 | 2,820 | 6.18 | 1,125 | 3 | 1 | 1.0% | recovered |
| `lossy-broker` | 107 | 63 | 2,947 | 6.25 | 1,132 | 3 | 1 | 0.8% | recovered |
| `lossy-broker` | 108 | 96 | 5,400 | 6.92 | 1,483 | 3 | 2 | 2.0% | **failed**: a write waited over 5 s |
| `lossy-broker` | 109 | 66 | 2,284 | 6.12 | 1,112 | 3 | 1 | 1.0% | recovered |
| `lossy-broker` | 110 | 74 | 1,819 | 6.00 | 965 | 3 | 1 | 1.6% | recovered |
| `lost-zone` | 101 | 83 | 1,990 | 6.29 | 1,298 | 0 | 11 | 0.0% | recovered |
| `lost-zone` | 102 | 67 | 1,545 | 6.04 | 1,276 | 0 | 10 | 0.0% | recovered |
| `lost-zone` | 103 | 72 | 2,672 | 6.42 | 1,259 | 0 | 13 | 0.0% | recovered |
| `lost-zone` | 104 | 142 | 2,023 | 6.53 | 1,287 | 0 | 13 | 0.0% | recovered |
| `lost-zone` | 105 | 69 | 2,126 | 6.07 | 1,260 | 0 | 10 | 0.0% | recovered |
| `lost-zone` | 106 | 74 | 1,763 | 6.12 | 1,270 | 0 | 10 | 0.0% | recovered |
| `lost-zone` | 107 | 77 | 2,300 | 6.18 | 1,273 | 0 | 10 | 0.0% | recovered |
| `lost-zone` | 108 | 88 | 2,456 | 6.36 | 1,264 | 0 | 12 | 0.0% | recovered |
| `lost-zone` | 109 | 95 | 1,695 | 6.18 | 1,302 | 2 | 10 | 1.4% | recovered |
| `lost-zone` | 110 | 88 | 2,084 | 6.22 | 1,251 | 0 | 11 | 0.0% | recovered |
| `double-load` | 101 | 59 | 664 | 5.84, then 5.01 | 934 | 7 | 2 | 3.2% | recovered |
| `double-load` | 102 | 54 | 570 | 5.62, then 4.98 | 940 | 4 | 0 | 2.1% | recovered |
| `double-load` | 103 | 56 | 598 | 5.65, then 5.03 | 921 | 10 | 0 | 3.6% | recovered |
| `double-load` | 104 | 66 | 712 | 5.66, then 4.97 | 980 | 1 | 4 | 0.6% | recovered |
| `double-load` | 105 | 57 | 557 | 5.65, then 4.94 | 937 | 1 | 1 | 0.6% | recovered |
| `double-load` | 106 | 58 | 418 | 5.64, then 4.89 | 973 | 1 | 0 | 0.6% | recovered |
| `double-load` | 107 | 62 | 639 | 5.65, then 5.05 | 997 | 3 | 4 | 1.0% | recovered |
| `double-load` | 108 | 61 | 707 | 5.67, then 4.89 | 941 | 5 | 0 | 2.0% | recovered |
| `double-load` | 109 | 61 | 747 | 5.63, then 5.02 | 954 | 5 | 1 | 2.4% | recovered |
| `double-load` | 110 | 66 | 1,069 | 5.64, then 4.94 | 919 | 6 | 1 | 2.6% | recovered |
| `slow-broker` | 101 | 99 | 5,892 | 6.71 | 1,650 | 3 | 1 | 2.2% | **failed**: a write waited over 5 s |
| `unequal-machines` | 101 | 84 | 286 | 5.78 | 953 | 2 | 0 | 1.2% | recovered |
| `double-load --load-packets=80000 --broker-packets=13000` | 101 | 5763 | 9,631 | 6.03, then 6.42 | 1,201 | 9 | 42 | 3.2% | **failed**: a backlog is left; p99 is over 150 ms; overload added packets to each message |

## Where every broker is full
**Hand-overs start this collapse.** The case is `double-load --load-packets 80000 --broker-packets 13000`. A slightly weaker machine fills first, and its echoes take 150 ms while its peers report 6 to 50.
A surge used to excuse that. Since 5088bbcf it does not, if any peer that is not yet swamped has over half as many appends (`NetworkProbe.isFloodedByItsLogs`).
So on seed 101, seven nodes called their networks poor within 0.9 s of the surge. A follower that took a log then led two, and six of those called themselves poor in turn. All 21 attempts to give way were for a poor network.
Questions and refusals took the packets, and no log began to shed after the surge's first second. With giving way switched off, shedding carries the load.

**[The patch](trials/filling-with-its-peers.patch) is only part of a cure, and has not landed.** A swamped node gives way neither as poor nor as slow while any peer's own echoes queue: that is, take over 10 ms, and twice the quickest trip to that peer.

These runs are of 2c0f4591. The patch was tuned on seed 101 alone. Times are ms.

| code | seed | closing p99 | longest write | packets | elections | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| unchanged | 101 | | | 6.03, then 13.3 in second 7 | 21 | stopped there, with 200,000 sends waiting |
| unchanged, `--size 0.2` | 101 | | | 8.59, then 29.1 in second 11 | 51 | stopped there, with 67,000 |
| unchanged, `--seconds 7` | 301 | | 4,544 | 5.65, then 9.66 | 19 | ended in the surge; 144,000 were waiting by second 6 |
| nobody gives way (a control) | 101 | 64 | 1,214 | 6.03, then 5.73 | 0 | recovered |
| the same | 302 | 59 | 2,451 | 5.66, then 5.80 | 0 | caught up, but **failed** on packets |
| **the patch** | 101 | 116 | 2,119 | 6.03, then 5.79 | 5 | recovered |
| the patch | 301 | 89 | 3,239 | 5.65, then 5.76 | 6 | caught up, but **failed** on packets |
| the patch | 302 | 4,678 | 8,890 | 5.66, then 6.18 | 5 | **failed**: 68,000 waiting, and growing |
| not poor while a peer's echoes take over 10 ms | 101 | 3,524 | 6,042 | 6.03, then 5.84 | 11 | **failed**: nodes gave way as slow instead |
| the same | 201 | | | | 1 | stopped in second 7, with 19,000 waiting |
| that, but only while no echo is prompt | 101 | | 6,342 | | 14 in 11 s | stopped in second 13, with 40,000 |

Sick brokers gave the same results with the patch as without. `lossy-broker` recovered on seeds 101 and 301, with longest writes of 2,809 and 2,103 (and on 101 with the fixed 10 ms too). `slow-broker` failed on seed 101, with 5,904 and a p99 of 189.
`lossy-broker` ran on seed 302 only with the patch, and recovered, with 2,461.

- **Seed 302 still collapses.** Two nodes gave way in the surge's first second all the same. From second 10, four nodes of one zone had queues of 190 to 780 ms, and three of them led only one log.
  They shed nothing, and the requests that they relayed about doubled. Why was not traced. Not tried: refusing a hand-over at a follower that has a surge of its own.
- **A fixed 10 ms was wrong for distant zones.** With round trips of 12 ms, a node that lost 10% from the start of a full load still led after 10 s, on 4 seeds of 4. Unchanged code leaves in 2.6 to 4.0 s, and so does the patch.
  **The patch has that fault too if the trips grew to 12 ms after the node started** (4 of 4), since it never forgets the quickest. No test covers either case.
- **Tests on the patch.** `SickNodeTest`, `InboundLoadTest`, `SlowNetworkTest`, `ChurnTest`, `PeerTrafficTest`, `SlowLeaderTest`, `AheadPeerTest`, `OverloadTest` and `CollapseTest` passed.
  One case of `ReliefTest` failed, as it did without the patch before 3755f9d6. With the patch on that commit, the case passes.
  No other test, no random seed and no real process ran on it. It has no test of its own.

### The cure: among many logs, echoes show only loss
A node that has just filled has echoes of 100 to 160 ms, since its producers' windows hold the queue there. A lost packet costs at least 200. And among ten logs or more, `SlowSpell` already judges a slow node against the median, after a second.
So there an echo is now late only from 190 ms. These runs are of the code just after b6a2af10, but for the first four rows, which are of 331563a2.

| change | seed | closing p99 | longest write | packets | elections | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| a node with two logs blames its load, and a flooded node sheds | 302 | | 8,552 | 5.66, then 15.0 in second 11 | 10 | stopped there, with 327,000 waiting |
| that, and the patch above | 302 | 3,839 | 8,460 | 5.66, then 5.98 | 11 | **failed**: 38,000 waiting |
| the first row, and late from 200 ms during a surge | 302 | 81 | 2,410 | 5.66, then 5.87 | 10 | caught up |
| that, with no hand-over as slow, and no shedding while flooded | 302 | 65 | 2,447 | 5.66, then 5.80 | 7 | caught up |
| **only late from 190 ms among many (kept)** | 101 | 68 | 1,315 | 6.00, then 5.80 | 4 | recovered |
| the same | 302 | 67 | 2,926 | 5.66, then 5.68 | 5 | caught up, but **failed** on packets |
| the same | 303 | 80 | 2,113 | 5.63, then 5.79 | 5 | caught up, but **failed** on packets |

A rule that holds only during a surge was wrong: after 8 s the new load counts as usual, and the hand-overs began again. `lossy-broker` on seed 101 was as before, with a longest write of 2,868 ms.

## What is left
- **A sick leader can keep its log for over 5 s.** On seed 108 it began to give way at 2.45 s, tried again at 3.70, and had a successor at 5.05: see [lossy-leader-leaves-late](bugs/lossy-leader-leaves-late.md).
  The slow broker's run was not traced. Such a leader also gains connections for as long as it stalls.
- Packets for each message rise in the first second of an overload, while producers spend their savings.
- The budget is a producer's. A process with many producers has that many budgets.
- The simulation has no cost of CPU, so it cannot show what TLS handshakes cost when producers change relays.
