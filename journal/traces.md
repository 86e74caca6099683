# Traces, and the sale's bad seconds

**The problem.** On a calm host, other keys' worst second in `flash-sale` was 40 to 60 ms, always the first of the ramp. The hot key hovered at 50 ms. A killed leader's keys waited about a second.
We had guesses for each, and no way to tell them apart.

## How a message is traced

A leader follows the first message that each lane is offered in every 10 ms, up to 1,000 a second for a log. The append says when it left its producer and how long it had waited there. A relay says how long it kept its frame.
The page asks the worker about one offset, and the worker's next `Progress` says when that was handled. No frame or packet is added.
`Traces` adds each finished trace to one of seven sums, chosen by its whole time. So the counters that metrics and the benchmark already read say where the slow messages were.

| option | why not |
| --- | --- |
| one message in 32, by its checksum | A second's p99 for the lane-mates is set by seven messages, so the sample would miss them |
| a histogram for each stage | It cannot say which stage made the slow messages slow |
| the worker's stage ends when its `Progress` arrives | A quiet slice reports only every 50 ms |
| whole traces in `NodeReport` | More protocol, and Prometheus cannot use them. The debug log has them |

The sample is even over time and lanes, and not over messages. So it explains a p99, and does not measure one. Two stages compare wall clocks. The acknowledgement's way back is not traced.
None of the tracing methods was among a node's fifty dearest at the peak, the last of which had 0.3% of its samples. We did not time it against a build without it.

**An artefact.** At first a trace that its worker never answered was charged to the gate. Such traces showed waits of 50 ms in seconds whose p99 was 20. We take them for slices that moved, and now drop them.

## What they showed

| bad second | the stage | the cause | the change |
| --- | --- | --- | --- |
| the ramp, every lane | producer, 15 to 37 ms | A client's first split loaded about 20 classes and lambdas, for 16 ms, and then had reflection write code. All its loops waited for that | `SealRehearsal` takes a real producer through a split |
| the ramp, the parent's node | network, 18 to 26 ms | It encoded the same routes for each producer, by reflection, and `Redirects` was cold | `@Repeated` encodes them once. `SaleRehearsal` refuses a crowd. `SplitNews` skips producers that already know |
| the peak, other keys | worker, 4 ms in the mean | Pages were written after some 270 acknowledgements | A split key's are written last. The mean is now 1 ms |
| the peak, other keys | network, 30 to 50 ms | One loop that is over about 75% busy falls behind on its sockets | Other threads read for a loaded loop |
| the peak, the hot key | producer, 20 ms | The linger, on top of the 25 to 30 ms that every key had | 14 ms |
| 35 ms for a whole peak | none: the traces of other keys were prompt | Relief had split some large merchants during the warm-up. We infer that they lingered with the hot key | `HeavyKeys` |
| a killed leader, 786 ms | | With over eight nodes, producers asked any node for the new leader. The dead one was the controller too, so they learned late | They ask the replicas. In the simulator, 600 ms became 14 (`FailoverWaitTest`) |
| after a failover, up to 99 ms | network, on one node | It led two logs, and so got twice its share of the sale's lanes. The bad seconds came as it sent the dead node's replicas their backlog | Children are placed by node. `CatchUp` sends twice the log's rate and up to 50 MB/s more, where it allowed twenty times the rate |

## The runs

`flash-sale` with 7 s at the peak, on seed 1, on two VMs of 32 cores. Each row is one run, and all were safe. CPU is seconds per million, for brokers and clients; so short a run overstates it by about 5.
*Stolen* is the mean share of CPU that the host withheld.

| | the ramp's first second, ms | the peak's median second | the worst | the hot key's worst | CPU | busiest loop | stolen |
| --- | ---: | ---: | ---: | ---: | --- | ---: | ---: |
| traces alone | 53 | 35 | 56 | 77 | 35.0, 41.5 | 71% | 3.9% |
| … a linger of 10 ms | 70 | 31 | 70 | 78 | 38.1, 45.5 | 79% | 1.1% |
| … that, a pace of 4 ms, and no `SplitNews` | 52 | 47 | 60 | 71 | 39.2, 44.2 | | 0.2% |
| **the changes, but for the last row's and the node's rehearsal** | 23 | 24 | **28** | **39** | 35.0, 40.6 | 60% | 0.1% |
| … the loop reads for itself | 45 | 25 | 48 | 64 | 35.8, 42.3 | 75% | 0.2% |
| … that, and a young generation of 192 MB | 31 | 21 | 31 | 38 | 33.1, 39.7 | 68% | 0.1% |
| … or the default limits on inlining | 32 | 23 | 32 | 39 | 33.5, 39.1 | 64% | 0.0% |
| … or a pace of 4 ms | 27 | 57 | 62 | 73 | 39.8, 44.4 | 80% | 0.2% |

One more run of the first build had no `SplitNews`, and 64 ms in the ramp. Attaching a profiler spoiled its peak. The changes for the ramp were not timed one by one.

**Wrong guesses.** That `SplitNews` had caused the ramp's bad second, since it was new. That a quicker commit pace would shorten the tail: it takes 1.5 ms off the median, and fills the loop.
That the split was noticed late, or that its drain was slow: the seal took 11 to 18 ms, at about a third of a lane's limit.

## CPU

**It did not fall.** The shorter linger adds 0.15 packets a message, which takes back what one frame for a packet's sends saves. At the peak, in µs a message:

| producers' loops | the generator's threads | workers | nodes' loops | their socket threads | their disks |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 25 | 5 | 7 | 12.5 | 12.5 | 4 |

System calls on sockets are 35 to 38% of the samples in both producers and nodes. No other method has over 3% but for waking threads and syncing: we take the rest for cache misses, spread over 2,000 producers' state.
So tuning will not reach 43. It needs fewer packets, and [one connection](relays.md#one-connection-while-a-key-is-split) is the only way that we know. That was not tried again.

## Not measured

Two shortened runs of `failover-at-peak` each killed the sale's leader twice. With traces alone the longest wait was 786 ms, and other keys' worst second 59.
With the changes in bold above, and the loop reading for itself, they were 401 and **161**. Placing by node and the catch-up's pace came from that run, and have not been timed.

Whole workloads [ran later](quiet-runs.md), on calm hosts. Before that, one `flash-sale` ran at 8b16709e, on seed 2, while the host withheld 57% of the CPU. It collapsed: other keys waited 24 s, and 528,743 sends failed.
Our limit of 170 s then stopped it, so it has no verdict on safety. Its digest listed no violation.

Nothing here ran on 300 brokers. Encoding routes once should matter most there, where 20,000 refusals each name some 60 nodes.
