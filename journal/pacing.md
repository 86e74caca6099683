# Pacing a sale that is too large

**Decision.** A leader whose sends are late gives each producer a rate for its split keys, in its acknowledgements (`Throttle`). The producer sends them in batches at that rate (`Pacer`), and other keys at once.
A log that is only late asks for no less than is offered, which makes producers batch. Only a log that is full asks for less.
[Later changes](standing-queues.md) say when it begins, and for which keys.

## The problem
A producer's window narrows at 100 ms of queueing, for each lane, and never below one send. With 2,000 producers and 20 children, that is a queue of 40,000 in front of the leaders, and other keys' sends share its sockets.
`flash-sale` on 16 cores gave other keys 487 ms, and a sale of a million a second gave them 819.

## Options
| option | verdict |
| --- | --- |
| The leader refuses the hot key | Not built. Reading and refusing a send costs about what saving it does |
| A window of under one send, as in Swift | Not built. Each producer would judge by its own few answers, and their windows [already wander](bugs/sealed-backlog.md) from 6 to 158 |
| A rate that falls whenever the median delay is over 12 or 15 ms | Built twice. Good in simulation, but on real processes it halved the throughput. [The second is kept](trials/pacing/rate-by-delay.txt) |
| **Batches first, and a lower rate only for a queue** | Chosen |

## In simulation
Three brokers, 3,000 a second of other keys, and a sale that rises to 60,000 in 3 s, where about 36,000 fit. One seed each. `OversizedSaleTest` has the like.

| what is short; producers | other keys' worst second, ms: without | with | the sale's throughput with it, a second |
| --- | ---: | ---: | --- |
| CPU for each message; 300 | 1,175 | 50 | 26,000 to 34,000 |
| the same, for a sale of 70,000; 100 | | 40 | 33,200 in the mean |
| the same; 6 | | 33 | 33,200 in the mean |
| packets, for a sale of 30,000; 300 | | 30 | all of it, within 1 s |

These were taken while the simulated CPU and the last rules were still changing.

## On real processes
These are shortened runs on 32-core VMs that all brokers and clients share, one each. All were safe. Throughput is of all keys, in thousands a second, while the sale had a backlog or was at its peak.

| design | workload, cores | stolen | other keys' worst second, ms | throughput | longest write, s |
| --- | --- | ---: | ---: | --- | ---: |
| a rate by delay, at 15 ms | `flash-sale`, 16 | 0 | 745 | 120 to 250 | 21.9 |
| | `oversized-sale`, 32 | 0 | 868 | 160 to 660 | 16.5 |
| … at 12 ms, in batches of 200 ms | `flash-sale`, 16 | 11% | 1,253 | 90 to 215 | 28.6 |
| … at 18 ms | `flash-sale`, 16 | 3% | 281 | 150 to 215 | 18.2 |
| none | `flash-sale`, 16 | 5% | 6,685 | 260 to 330 | 6.5 |
| … at 12 ms | `oversized-sale`, 32 | 25% | 614 | 130 to 240 | 48.5 |
| none | `oversized-sale`, 32 | 26% | 3,883 | 320 to 510 | 19.7 |
| | | | | | |
| none | `flash-sale`, 16 | 6% | 4,850 | 230 to 320 | 5.7 |
| **batches first** | | 6% | 3,408 | 205 to 335 | 8.0 |
| none | `oversized-sale`, 32 | 29% | 2,671 | 200 to 460 | 19.0 |
| **batches first** | | 21% | 1,335 | 210 to 580 | 16.7 |
| **batches first** | `flash-sale`, 32 | 18% | 62 | 280 | 3.4 |

**On real processes, other keys still miss 50 ms.** The last five rows ran in turn, on a crowded host. Pacing keeps the throughput, and takes other keys' median from 185 and 377 ms to 33 and 38.
Their p99 was 230 to 730 ms through the peak on 16 cores, and 57 to 90 for five seconds of the oversized sale.

- **The worst seconds came as the sale ended,** or later. That was not traced. We suspect that a falling load makes a log take its delay for the usual, and let the backlog in.
- **The hot key pays on a crowded host.** In the last row its p99 was 1.3 s. That run has no control.
- The chosen design has not run on a calm host. There, a sale that fits had a median delay of 7 ms, which paces nothing.

## The scorecard
Sixteen of its loads ran on seeds 701 to 706, beside 94f65efa. In those that are not short of CPU, the median of the worst seconds moved by 3 ms at most. The rest also have [another model of CPU](test-changes.md#a-simulated-cpu-reads-clients-after-peers).
The new `sale-of-twice-the-cluster` has a median of 46 ms, and **is over 50 on two seeds of six,** at 58 at most.

## Wrong guesses
- **That a machine is either prompt or full,** as a simulated one is. Where processes share cores, commits slow gradually, and the longer round trips make the batches that raise the throughput. A rate that follows delay gives that up.
  A full leader looks different: its producers report far more than its commits take.
- **That a backlog in a producer delays nobody.** It survives collections. The clients' pauses rose from 5 ms to between 130 and 390, which delayed their other keys, and lowered the rate again. ZGC's one run was on a crowded host, and no better.
- That smaller batches would stop the sawtooth of the simulated runs. It came from raising the rate by a load that lagged.

## Limits
- Only split keys are paced, and only if they take an eighth of a lane's limit in that log, from producers that each send it 8 a second. Tallyway's producers at full size [are below that](packets-and-waits.md#pacing-would-have-engaged), and it has brokers to split to.
- A queue in front of a leader shows only in reports from the same topic's other keys.
- A disk that suddenly slows looks like a full log at first. In simulation, the sale's longest write was then 3.7 s.
