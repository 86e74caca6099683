# Overload must not feed itself

**Decision.** Every feedback loop by which a slow node attracted more traffic is cut by a window or a budget.
Windows follow the least RTT of the last two seconds, and shrink only while delay grows.
Election timeouts were not lengthened.

## The problem
At 100 brokers, one busy log lost its leader for three seconds. Each new leader lasted about as long, the trouble spread to the other logs of
those nodes, and it ended only when the load did. The logs do not say what caused the first stall. They do show one of those nodes sending
103,000 packets a second where most sent 60,000: the trouble was making its own load.

The simulator could not show that, since nothing in it was ever full. `Machine.narrow` now gives a machine one queue for all that it sends
and receives. With that, 1,000 producers and 12 nodes collapse in the same way (`OverloadTest`).

| a leader that can take about 10,000 a second | before | after |
| --- | --- | --- |
| offered 16,000 for 4 s, direct: saved a second; elections | 2,940; 1 | 14,178; 0 |
| the same, relayed | 2,188; 16, and no recovery in 12 s | 9,830; 0 |
| 4,000 a second, relayed, and a majority stalls for 2 s: longest wait | 10.4 s, and still behind | 3.0 s |

The figures after are from the last builds that printed them; the test holds bounds. Frames sent together share a packet, so a backlog goes faster.

## The loops, and what cuts each
| loop | cut |
| --- | --- |
| Every producer probed a log with no leader every 64 ms, for each lane. | The replica holds the append until the election ends (`AppendRouter`). Producers ask once for each log, mostly of other nodes, and are told when the answer changes (`LeaderLocator`). |
| A new leader met every producer's whole backlog at once, its heartbeats queued behind that, and the backlog grew. | A producer's `Window` restarts at one send, and narrows while its sends queue on the way. The backlog waits in the producers. |
| A late relayed send went again by another relay, though it was the leader that was slow. | The producer first asks the relay, which knows whether that node is answering anyone. |
| Relayed appends came on Raft's connections, and so ahead of the limits on clients. | They have connections of their own, with a window, which are read as clients' are (`broker.relay`). |
| MicroRaft sent an unanswered entry, of up to 1 MB, again every 100 ms. | It gets an empty one, until the follower has answered. |
| A leader whose network was full took it for faulty, and handed the flood to the next node. | Late echoes are excused while far more is arriving than usual (`InboundLoad`). So a network that does go bad in a large sale's first seconds keeps its leader. |
| A lane under its limit stayed on a broker that was full. Worse, such a log reported a sixth of its load, since it saves in bursts. | A log whose saves are mostly late sheds lanes to quieter ones ([relief.md](relief.md)). |

## What failed
- **A window that trusts its quickest round trip for long.** A path that merely grows 200 ms longer then looks crowded, and the window stays at one.
  The quickest is now that of the last two seconds. A slow commit is reported by the leader (`Took`), and does not count.
- **Letting a relay learn how long a node's silences usually are.** It then vouched for a lossy link. It now says how long the silence is, and the producer judges.
- **Halving for any delay.** A slow leader's producers then starved until it gave way, and one write took 5.3 s. A window now narrows only while the delay grows.
- **Believing every relay that says a node is silent.** A flooded leader then got 59,000 duplicates. A send that has already taken another way now waits.
- **Counting only appends towards a crowd.** A flooded log's followers then gave their own logs away.
- Longer election timeouts were not tried: they cost every failover, and were not needed.

## What is left
A producer's window cannot go below one send for each lane. Tens of thousands of direct producers could still fill one machine's network.
At 300 brokers, one log changed leader 25 times, and nothing spread: see [relief.md](relief.md).
