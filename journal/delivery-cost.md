# What delivery costs

**Decision.** A worker that keeps up reports only at its tick, and its leader extrapolates in between. A page wakes a worker's thread only if that thread is waiting for one.
A key that is small beside its group gets only the lanes that brokers need. A leader visits a lane at each commit only while it has something to deliver.

## Why `slow-ledger` failed
It was profiled at a quarter of its size on one VM of 8 cores: 3 brokers, 100 workers, 1,000 producers, and 32,500 messages a second at the peak.
Brokers and clients together spent 160 to 195 µs on a message, which is 5 to 6.4 of the 8 cores. The full size has the same load for each core.
So a little stolen time saturates the machine. That would explain the write that waited 6.5 s, but that run was not reproduced.

| cause | cure | µs a message, before and after |
| --- | --- | --- |
| Each page unparked the worker's thread, even in its handler | Wake it only when it waits for work | waking: 5.5, 2.9 |
| Progress cost 0.65 packets a message | Report every 50 ms, or when the leader asks | the workers' sends: 4.6, 1.4 |
| Every commit visited every lane and group | `Frontier` keeps the busy ones apart | `broker.group`: 4.2, 2.7 |
| An ordinary merchant with slow workers was split into about 12 lanes, so its sends lingered as a sale's do | One lane, and slices | its acknowledgements' p99 had been 31 to 41 ms, against 17 to 21 |

The runner's own handler, which sleeps, takes 15 to 19 µs. A message still takes about four packets.

## On real processes
**`slow-ledger` still does not pass**, though its hot key is served sooner. Its full size has not been run again. The quarter, before and after, alternately on two VMs: seeds 1 to 5 on each, and seed 3 twice on the first. All 22 runs were safe, and no write waited 0.6 s.

| median (range) of 11 runs | before | after |
| --- | --- | --- |
| other keys' worst second, ms | 69 (42 to 224) | 72 (44 to 220) |
| other keys' p99 over the sale, ms | 57 (39 to 133) | 44 (23 to 174) |
| the hot key's median, ms | 38 (31 to 67) | 16 (9 to 108) |
| peak lanes | 45 (38 to 55) | 34 (30 to 41) |
| CPU s per million: brokers; clients | 98; 93 | 100; 89 |
| runs in which the hot key recovered within 5 s | 0 | 3 |
| runs that passed | 0 | 2 |

The same code cost from 81 to 104 s of the brokers' CPU from one run to the next, and the two that passed were the two cheapest. The hot key lingers less than before, so a message takes 4.2 packets in place of 3.6, which probably uses up what delivery saved.

At a quarter of their size on one such VM, five seeds each of `remote-calls` (19 to 30 ms) and of `real-ledger` without TLS (19 to 29 ms) all passed.

**`bulk` on an overloaded machine.** At 250,000 a second on 8 cores from a cold start, old and new code both fall seconds behind. But in one of two new runs 2% of sends were never acknowledged, and in the other, which split a lane,
delivery lagged the acknowledgements by 4 s. The one old run's delivery kept up with them. [Catching up](catching-up.md) traces both. At 170,000 the p99 is 22 and 46 ms, against 85.

## How many lanes for slow workers
The whole of `slow-ledger` in the simulator, which charges nothing for CPU. Worst seconds in ms, for each of two or three seeds.

| a flooding key gets | lane-mates | others | hot key | peak lanes | tests that fail |
| --- | --- | --- | --- | --- | --- |
| up to two lanes a log for its workers' sake (before) | 127, 23, 43 | 34, 27, 26 | 27, 37, 33 | 239, 166, 214 | 0 |
| only what brokers need | 19, 19, 13 | 19, 18, 18 | 24 | 99, 85, 97 | about 65; `RepeatedSalesTest` waits 155 and 199 ms |
| lanes in proportion to its share of the workers | 25, 16 | 20, 19 | 24 | 99, 91 | 6 |
| **as before, unless it needs under 3% of the spare workers** | 25, 20 | 20, 18 | 24 | 99, 89 | 0 |

In the last row's second seed, the hot key's own p99 was 239 ms in the second of its split.

## What lost
**Pacing a slow worker's pages** to one every 10 ms ([the patch](trials/paced-pages.patch)) saved 7% of the packets and no CPU, and added 6 ms to the hot key's median.
One page for each worker and commit, and one scan of the index for each lane, were not built: all of `broker.group` is now 2% of the cost.

## Idle lanes and groups
In the simulator, on one broker that otherwise spends 20 to 35 ms a second: 244 groups without workers on 60 lanes add nothing that can be measured.
6,000 idle lanes with workers cost 409 ms a second, mostly to watch their heat, and 45 once only lanes with traffic were watched.

## The sale on PostgreSQL
`Sale` and its database on one VM of 8 cores, and three brokers on another. One run each; every balance was exact. Others' p99 is over the whole sale.

| offered a second | workers | booked, splitting on | off | others' p99 in ms, on | off |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 100,000 | 8 | 99,928 | 96,613 | 34 | 22 |
| 150,000 | 8 | 149,904 | 106,877 | 37 | 32 |
| 150,000 | 2 | 149,907 | 100,158 | 35 | 38 |
| 200,000 | 8 | 197,874 | 96,382 | 158 | 34 |
| 200,000 | 2 | 199,658 | 102,655 | 64 | 40 |
| 300,000 | 8 | 112,228 | 101,543 | 1,352 | 43 |

Without splitting the sale stops at about 100,000 a second however many workers there are, which is why a sale of that size showed no gain. With splitting it reaches 200,000, with two workers or eight.
Beyond that, splitting lets the sale take what others need, and less is booked. Whether PostgreSQL or the generator beside it gave way was not traced.
