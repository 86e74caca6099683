# The feedback loops of 0.3.0

[Load control](../docs/load-control.md) once listed each loop with its thresholds. That second copy of the constants had to be mended with every change, and its claim to be complete was false: it lacked `Pace`, `WriteQuotas`, `CopyWindow`, `Fronts` and `SideLoops`.
So the manual now gives principles, and the code has the numbers. This is the list as it stood for 0.3.0. It is not kept up to date.

| step | when |
| --- | --- |
| 1. Batch appends into one entry | always |
| 2. Hold the flooding key back | it has 10 ms of unread work |
| 3. Split its lane | the lane has been hot for 10 ms to 5 s |
| 4. Throttle split keys | the log's delay has been over 12 ms for 100 ms, or for 400 ms under a load that has fitted |
| 5. Shed lanes to other logs | the delay has been over 20 ms for 400 ms |
| 6. Narrow the producers' windows | sends queue for 100 ms |
| 7. Refuse appends | the log has 12 MB queued |

## Where a lane lives

| loop | rule | test |
| --- | --- | --- |
| `FloodDetector` | A CUSUM test. Each message adds its cost to its key's virtual queue, which drains at what other keys leave of its worker, or at twice the key's usual rate if that is more; but at 0.1 to 0.8 of a worker. At 10 ms the key is held back, and 3 more messages over 12 ms split it off. That needs no spare worker, if the group is under 100 ms behind in a lane that has a past ([why](busy-ledgers.md)) | `SplittingTest`, `FullLedgerTest` |
| `HotLaneDetector`, `SplitPolicy` | A lane splits at a heat of 2.5 for 10 ms, down to 0.6 for 5 s, or if its slope will take it to 0.7 within 0.3 s. A burst that only makes up for a stall does not count (`Series`). Each child gets a heat of 0.25, with up to 4 extra lanes for each worker. The parts of a key that leaves its lane are placed as if each took at least a quarter of a lane's limit | `SplittingTest`, `RepeatedSalesTest` |
| `SplitPolicy`, `SerialWork` | A sub-key can use only one of a worker's calls. So a lane is not split for its workers if one sub-key has an eighth of its latest messages, and over 50 ms of work that is priced as parallel; nor split or merged for them while a worker reports a queue of over 1 s. Slices carry it meanwhile ([why](large-orders.md)) | `LargeOrderTest` |
| `MergePolicy`, `MergeRows` | Lanes merge after 30 s of quiet, if their joint heat is at most 0.35. That wait doubles after a merge that came too soon. If the rest are not ready, neighbours with a heat under 0.1 merge where they are | `MergingTest` |
| `LoadShedder` | CoDel's test, with a target of 20 ms for 400 ms. The log moves half of its load, or more above 100 ms, to up to 8 logs with under half its delay. It waits 2 s after an election, and 5 s after taking a lane in (2 s above 100 ms) | `SheddingTest`, `ReliefTest` |
| `MergePolicy` | A shed lane goes home after 30 s if it is unused, or if its home would still have under a quarter of this log's load. If declined, it asks again after 3 s, doubling to 192 s | `ChurnTest` |
| `MoveAdmission` | A log takes lanes back up to half of the load at which it last shed, and that limit doubles in 10 minutes. It takes none within 5 s of a delay of 100 ms | `SheddingTest` |
| `SealRisk` | A lane in which a group is stuck does not move or merge, unless its log takes 1,600 a second with a delay over 100 ms, or its topic is short of lanes. A move to even out the logs also waits 10 minutes for a group with no workers | `OptionalMovesTest` |
| `Homes` | If two logs' numbers of starting lanes differ by 2, the controller moves the one that best evens out their loads | `NodesTest` |
| `LoadShares`, `ByteShares` | Lanes move to an added log every 10 s, until it has had 0.75 of the mean traffic, and likewise to a log that has given too much. An added node exchanges followers with fuller nodes while it stores under half of the mean | `GrowthTest` |

### Balancing by room

With ten logs or more, and in format 6, the controller also places work by how full each node's loop is ([why](balance.md)). It does not wait for a delay.
**A lost zone can still hold a write for over 5 s** ([the runs](scale-figures.md)). The price and thresholds come from the simulator.

A loop's *fullness* is the share of time in which it was not idle, so it counts waiting for a core and time that the host steals (`Loop.busyNanos`). A node is as full as the fullest of its loop, its fronts and its logs' threads. Each heartbeat reports that over 1 s and over 8 s.

The controller's `Dealer` takes a quarter of all loops' time to be the cost of leading. By that price it adds the load that a report does not show yet, such as a log that was just won. It also counts a node as at least as far above the mean as it usually is, since all loops are full after a failover.

| if | then |
| --- | --- |
| a node is 80% full | one of its logs is handed to the follower that would be emptiest, if that would be 10 points emptier and at most 90% full. A log rests for 5 s |
| it has been for 1 s, and no follower will do | it lends lanes to the emptiest node, by the same test, if that has been 30 points emptier over 8 s. A log with under 100 messages a second is left alone |
| a node has given work away | for 60 s it counts as no emptier than that was expected to leave it. Each relapse doubles that, up to 8 minutes (`NodeRoom`) |
| a lane splits, or a log sheds | the children go to the nodes with the least work of any kind, and no shed lane goes to one that is 80% full. A log whose node has room waits 1.5 s before it sheds |
| a lane or a lead is due to go home | it stays if its home would be over 70% full |
| the mean node is 80% full | nothing goes home, and a log whose node has room sheds nothing |
| a log is offered a lane | it declines if its node is over 90% full, or if it alone has been behind. This replaces `MoveAdmission`'s rule on delay |

While no node is half full, loads alone place lanes. A loop says nothing of a disk or a network, so the rules on delay stay in force. A split for relief is called off if no child would leave.
See `DealerTest` and `BalanceTest`. The controller logs each hand-over as `is dealt from node`, and a node counts its loop's time in the mark `loop.busy_micros`.

### Judging a log against its peers

In a large cluster, every log may be over the 20 ms target at once. So the controller tells each node the median load and delay of all logs (`LogLoads`). A log counts with its highest delay of the last 5 s, but at most twice its latest.
With ten logs or more, these rules apply ([why](churn.md)):

| if | then |
| --- | --- |
| a log's delay is at most twice the median | it sheds nothing |
| it is two to four times the median | it waits 1.5 s before it sheds, since the medians may be a second old (`SlowSpell`) |
| it is over twice the median for 1 s, under at most 1.25 times the median load | the machine is to blame, and [hands the log over](#unwell-nodes). The log sheds only if it still has that leader 0.5 s later |
| it is over twice the median, and over the target | no log sheds to it |
| all of a node's probed peers are over twice the median | the whole cluster has slowed, and the median is taken to be twice the quickest peer's delay. This needs no controller |
| a split key sends over 1,600 a second, and over half the median load | it stays split (`MergeRows`). Its parts merge only up to a quarter of that rate |

## Admission, in the leader

| loop | rule | test |
| --- | --- | --- |
| `CommitPace` | Entries are 1 to 8 ms apart, by how much the last one held, and hold up to 1 MB | `IdleTest` |
| `Intake`, `Proposals` | Lanes with under 64 KB queued go first, but heavy lanes are sure of a quarter of each entry. A lane refuses its heaviest key at 3 MB, and all at 6 MB. A log refuses its heavy lanes at 8 MB, and all at 12 MB | `CrowdingTest` |
| `Redirects` | After a split, lane-mates' producers are told at once. The hot key's are told 60 sends at a time, every 2 ms, and all within 0.8 s | `CrowdingTest` |
| `AppendRouter` | While a log has no leader, a node holds up to 16 MB of its appends for 400 ms, so that retries do not delay the votes | `OverloadTest` |

### Throttling split keys

A topic's sends to a log are *late* if their median delay is over 12 ms, and twice the usual. The leader's `Throttle` reviews that every 50 ms.
A load has *fitted* if the log has lately carried about as much promptly, with no limit. Under such a load, sends must be late for 400 ms before the log acts; under any other, for 100 ms.

The log then gives each producer a rate for the split keys that have a quarter of the largest's load (`LargestKeys`), and sheds no other lanes of that topic.
The producer's `Pacer` keeps to that rate in batches of 8 sends, 2 to 500 ms apart. Throttled keys, like surges, may fill seven eighths of its buffer.

| while | the rate (`AllowedRate`) |
| --- | --- |
| the log is late, and the rate is above what producers offer | begins with batches 20 ms apart, which lengthen at each review by 8 times the excess delay. Producers that send 400 a second batch already, so if commits are prompt, their first rate is what they have been sending |
| the log is *full*: producers report 2.5 times its commit time, or a sale that has not fitted takes twice the late delay, under more load than the log was prompt with | falls by 15 to 30% |
| the log stays slow though the sale has fallen, to that load or to 0.8 of its peak | stays. After 1 s, that delay is taken for the usual |
| the log is prompt | rises by up to 5%, as in CUBIC |
| the log is prompt, no producer has a backlog, and the load has fitted | shortens batches by 25 ms, and ends within about a second |

A sale of under 10,000 a second in a log is not throttled. See `StandingQueueTest` and `OversizedSaleTest`, and the reasons [for a rate](pacing.md) and [for its rules](standing-queues.md).

## Sending, in producers and relays

An answer is *prompt* if it took less than 35 ms longer than the quickest of the last 4 to 8 s, not counting the time that its leader reports.

| loop | rule | test |
| --- | --- | --- |
| `Linger` | While a leader takes over 10,000 appends a second, a heavy split key's sends wait up to 14 ms to share a packet | `LingeringTest` |
| `Gathering`, `Callers` | While a leader is that busy, a producer with over 5,000 usual sends a second holds them for up to 5 ms, 64 in a lane, or 256 KB. A thread that awaits its answers ends the wait | `GatheringTest` |
| `SurgingKeys` | A key surges in a producer by its `UsualRate` there, counted by the second. Up to 64 keys are watched, and any other's past is an eighth of the producer's | `SurgingKeysTest` |
| `Backlog` | While a lane's window is full or it is paced, a surge's sends get no numbers, and other keys overtake them. One follows every three that do | `QuietFirstTest`, `ChangingClassTest` |
| `Window` | A lane may have 1 to 1,024 sends in flight. That doubles in each round trip, and halves when one is 100 ms above the quickest. Under a delay that does not grow, it widens by one and an eighth | `OverloadTest`, `NarrowUplinkTest` |
| `Transmitter` | If a lane has been silent for 12 ms, or twice the usual, its next sends wait for the answer, as in Nagle's rule | `CrowdingTest` |
| `Coalescer` | After 8 answers and 200 ms with none prompt, a connection's sends wait for its next answer, and share a packet. They wait at most two round trips, and 400 ms | `CoalescerTest` |
| `RelayWindow` | A relay's bytes in flight to a node start at 4 KB. They double up to 128 KB, or halve at 50 to 100 ms of queueing. But if the controller finds the node's loop 40% full, they may always be what it reads from that relay in 100 ms, up to 2 MB; or in up to 300 ms, if its requests have waited. After two round trips with 20 ms of queueing, packets are spaced by a quarter of it, up to 20 ms. | `RelayWindowTest` |
| `RelayQueue` | When 16 KB wait for that window and one key makes most of them, other keys overtake it. It keeps one turn in four, and each client's requests keep their order. A send is refused once its kind has waited 1 s, and a sixth of its own age more, up to 1.5 s; or once 2 MB wait for a node that is not 40% full. If its lane is sealed, the refusal says where to go | `RelayQueueTest`, `RelayedSplitTest` |
| `PrincipalQueues` | While both wait for a node, a principal's relays and its other clients each have half of its time ([why](fair-senders.md)) | `PrincipalQueuesTest` |
| `RelayTick` | A relay that passes on over 1,000 requests a second for a principal sends each node one packet every 10 ms, or as soon as 16 KiB wait | `RelayTickTest` |
| `LeaderLocator` | If a relayed append is for a node that has been silent for 100 ms, the relay watches for 1 s, and names the new leader unasked | `CollapseTest` |
| `LeaderNews` | Whenever a node names a log's leader to a producer, it adds all that have changed in the last 10 s, once on each connection | `LeaderNewsTest` |

### Choosing a relay

| loop | rule | test |
| --- | --- | --- |
| `Hedges` | When a relayed send has taken twice the median, the producer asks the relay about it, and may then send a copy through another. After questions that found nothing wrong, it waits up to four times the median | `GrayFailuresTest` |
| `NodeRouter` | If the copy is answered first, and promptly, the first relay is replaced: at once if it had not read the send, and otherwise when that has happened for two nodes in 5 s | `CollapseTest` |
| `RelayTrips` | A CUSUM test replaces a relay whose round trips are often longer than another's, by half and by 10 ms. It allows one in 8, with a limit of 5. Replacements are 2 s apart, doubling | `LostRelaysTest` |
| `Crowding` | A relay with half as many producers again as its peers, and 64 more, asks the excess to choose another at random | `SharedRelaysTest` |
| `RelayChoice` | A producer returns to the relay that its machine shares after 1 to 2 minutes. That doubles up to five times | `SharedRelaysTest` |

## Being late adds no load

If each late send could set off questions and copies freely, delay would add packets, and packets would add delay. So each such action takes a token from a `TokenBucket`.
The buckets are for the whole producer (`ProducerBudget`) or worker. Prompt answers earn extra tokens, and those stop when machines are full. Surges have their own for questions, resends and quick retries.

| action | tokens a second | bucket's size | extra tokens for |
| --- | --- | --- | --- |
| a send's first question to its relay (`Reach`) | 2 | 5 | a prompt answer: 1, but not the first 16 after a question that found nothing wrong; a new leader: 1; a copy that wins: 2 |
| its later questions | 2 | 5 | a prompt answer: 1/16; a copy that wins: 1; a relay that has said nothing for 1.2 s: 1, of either kind |
| asking who leads (`Locate`), for each log in turn | 2 | 5 | a prompt answer: 1/16; a new leader: 2 |
| probing a silent connection | 2 | 5; without relays, 1 for each connection | a prompt answer: 1/16 |
| leaving a relay within 600 ms of an unanswered question | 1 | 16 | |
| resending what a node has read, after 2 s | 2 | 5 | a prompt answer: 1 |
| retrying soon after `Busy`. Without a token, the pause grows 16 times, and not twice | 2 | 5 | a prompt answer: 1/16 |
| dialling a leader that no relay has heard from, or its follower | 2 | 3 | |
| dialling another relay | 1 | 4 | |
| trying again to fetch a map | 4 | 6 | |
| a worker's first tunnel to a node; its later ones | 8; 4 | 8 each | a tunnel that works: 2 |

A loop has at most 32 dials of one node under way, the newest first (`HandshakeLimiter`, [why](crowds.md)).
With TLS, a dial is a handshake at both ends. So all the producers of a loop also take turns to dial a leader or a better relay: as rarely as 4 times a second while handshakes are slow, and once in 2 s for a node that is slow (`DialTurns`).
A silent relay then has 3 s to answer, and not 1, while sends go by others.

No copy of a send goes by a connection that may still hold one. No delay makes a worker send more statuses. In a cluster of 16 nodes or more, a worker whose lease is late asks four nodes who leads that log, once in 0.7 s.

See `ProducerBudgetTest` and `CollapseTest`, and judge a change with [`./braid sim crowd`](../bench/README.md#in-the-simulator).

### A node's budgets

The same holds between nodes: `PeerTrafficTest` checks that late nodes send each other fewer frames than healthy ones do.

| action | the limit for a whole node |
| --- | --- |
| attempts to shed; and to merge or go home (`SealBudget`) | Each has a circuit breaker: 64 at once, and then 50 a second. Once all are failing, one in 2 s, until one succeeds or 6 s pass with no failure. A split for heat is not limited |
| dials to peers (`DialBudget`) | 20 a second after failed dials, and 20 after silence. Any peer may still be dialled 2 s after a failure, or 10 s after silence. Peers that share a log with the node, or hold the controller, are exempt |
| hand-overs (`LeadershipTransfer`) | One at a time for each log. One that is not urgent waits 200 ms after a failure, doubling to 26 s |
| elections (`RaftScheduler`) | One at a time for each replica. Each failure doubles the time for the next, from 200 ms to 1.6 s |
| probes (`NetworkProbe`) | 3 pings in flight, so late echoes mean fewer pings |

## Delivery

| loop | rule | test |
| --- | --- | --- |
| `Balancer`, `Rebalancer` | Every 50 ms they [cut, move and rejoin slices](../docs/architecture.md#delivery), by their unread work and by how busy the workers are. For usual traffic, surges count as at most a tenth of a worker. A surge is neither cut nor split for workers that are full | `BacklogTest`, `WorkersTest` |
| `UsualRate`, `Surges` | A key surges at twice its usual rate, or at 40 a second if it has no past. Its rate after 3 s is the first usual one, which then changes in proportion to the time watched, and at most doubles in 7 minutes. A group's slices of that key are a surge from then, or from 3 s of unread work, until they have under 25 ms. A leader tells its followers those rates every 2 s | `UsualRateTest`, `FullLedgerTest`, `SurgeAfterAFailoverTest` |
| `SurgeSlices` | If a shared slice of a surging lane has 100 ms of unread work, the key with most of its latest messages gets a slice of its own, with the same worker | `FullLedgerTest` |
| `RunQueue`, `SurgeCalls` | A worker first takes usual slices with under 40 ms of work, the oldest message first; then those with more; and then surges. Each kind has at least one turn in 16. Beside usual traffic, a surge fills a call only to 15 ms, or to 6 times a call's fixed cost; and every other call to half of that | `FullLedgerTest` |
| `Credit` | A worker has in flight at most the bytes that it received in the last 250 ms, or 32 KB | `SlowWorkerLinkTest` |
| `ReadWindow` | A log may have up to 6 reads of backlogs under way, and gains one every 300 ms. That halves when commits take twice the usual, and 10 ms more. As in LEDBAT, it also shrinks when producers see 2 ms more queueing, down to reading a quarter of the time | `ReadWindowTest` |
| `SharedScan` | Slices at nearby offsets share each read, and a slow one drops out | `SweepTest` |
| `ReadSources` | A follower whose read is 250 ms late is avoided for 200 ms, and the next time for 5 s | `DrainPaceTest` |
| `Evictions` | While a log writes over 7 MB a second, it drops what every group has read from the page cache | `CrowdingTest` |

## Unwell nodes

These loops move leadership, which needs no seal. While one of them suspects its own node, or the log is throttling a sale, the log sheds only to logs with under half its load.

| loop | rule | test |
| --- | --- | --- |
| `NetworkProbe` | A node pings 3 peers every 50 ms, and hands over after 6 late echoes or 1 s. An echo is late at 75 ms (190 among ten logs or more), and twice that peer's own quickest. Time for which either end stalled is left out. A surge of traffic excuses the node, unless a peer copes with over half as much | `SlowNetworkTest` |
| `PeerProbe` | Every 500 ms one ping is large. If those to 2 peers go missing for 1 s, and the node is not flooded, it hands over every log | `LargePacketsTest` |
| `SlowSpell` | A node hands over after 1 s of [an unusual delay under a usual load](#judging-a-log-against-its-peers), if it leads no more than its share of logs, and its loop is not known to have room | `SickNodeTest` |
| `LeadershipTransfer` | A leader whose syncs lag hands over to a follower that has kept up for 1 s, which includes the last entry's arrival, or else for 3 s | `GuardsTest` |
| `LateTimers` | A node samples a timer every 37 ms. It hands over if 15% of about 64 samples were 10 ms late, where a run of them counts as one. Every probed peer must have under a quarter as many, and one must have over half its appends ([why](stopping-nodes.md)) | `SickNodeTest`, `SlowNetworkTest` |
| `Probation` | A node that has handed over gets its logs back after 4 s for a poor network, or 60 s for a slow machine, and not while its echoes take twice its peers' and over 10 ms. Each relapse within 2 minutes makes the wait four times as long, up to 10 minutes. A leader that must go, or that the controller finds full, may still hand over to it | `SickNodeTest` |
