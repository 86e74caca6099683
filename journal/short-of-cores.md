# What makes other keys late at a sale's peak

**The problem.** [Single runs on 32 cores](busy-ledgers.md#with-placement-log-threads-and-fair-relays) missed 50 ms in every sale. Log threads were a suspect, as were collections, the compiler and turns with no bound.

**Decision. Nothing was changed, and every target is still missed.** Where it was traced, a late node's loop was waiting for a core. Nine changes to threads and turns were tried, and none shortened the tail by more than its noise.
Those in the code are [a patch](trials/short-of-cores/switches.patch) of 158a1e0a. Log threads stay on: no harm was shown, and no gain either.

## Method

All runs had 20 cores of a VM of 32, whose other 12 were busy with builds and tests. The whole workloads do not fit in those. So most runs are **two thirds** of one: 4 brokers, 1,333 producers, 26 workers, 20,000 a second and a sale of 160,000.
That keeps 13 to 15 cores busy at the peak, or about the share that a whole one takes of 32. **Nothing here ran on 32 cores.** Every run was safe, and no send of a sale failed.

The patch logs each turn of over 5 ms with its CPU time, samples its stack, and logs each node's queues every 50 ms. Reading the CPU time may itself cost a loop its core. It also flips switches at random each second, in all processes at once.
The rig, `journal/trials/short-of-cores/rig.tar.gz`, has the workloads, a sampler of each thread's running and waiting, and the fit. Priorities were set from outside, by thread name.

## The trace

In a shortened whole `flash-sale`, these are the medians of the nodes' samples at the peak:

| the longest-waiting client | samples | the loop wanted a core for | it had one for | turns in 50 ms | samples with a log apart |
| --- | ---: | ---: | ---: | ---: | ---: |
| under 2 ms | 1,002 | 56% | 44% | 59 | 156 |
| 20 ms or more | 173 | **99%** | **24%** | 4 | 0 |

- **A long turn is mostly waiting.** The loops' turns of over 5 ms took 18.2 s in all, of which 6.3 were CPU. No method stands out in them but the calls that wake another thread or read the thread's clock, where we infer that it lost its core.
- **The kernel shares cores by thread,** and a loop has no more claim than its four fronts, its disk's threads or a producer's loop. In a whole `sale-beyond-the-ledger`, 23 to 33 threads were waiting for a core at the peak, while three cores stood idle. We did not find why those did.
- **In two thirds of the load,** one run's bad second (176 ms) had its slowest messages 97 ms unread. That run did not log its queues. The same seed then ran a shorter sale with 39 ms, and no client waited 20 ms.
- **Collections are not the first cause.** Nodes paused for 4 ms, and 7 at most, in two thirds of the load. In the whole load they took 10, and 30 at most.
- **There is no hot spot to cut.** In a profile of the two thirds, the kernel had two fifths of the busy time, and no Java method 1% of the machine in any process. Producers' loops took 4.7 cores, fronts 3.1, nodes' loops 2.3 and the compilers under 0.2.
- **Other causes make a bad second too.** The worst of all at two thirds, 256 ms, was in queue and commit, in a run whose disk stalled for 151 ms.

## Each change by itself

The change in other keys' p99 to acknowledgement, in a second of the peak, with its standard error. The first fit has 143 seconds of three runs, and the second 122 of two, one with TLS.
A fit of seconds shows the usual tail. It could miss a change that helps only the worst second.

| switch | first fit | second fit | what else it did |
| --- | ---: | ---: | --- |
| A node reads clients for as long as the rest of its turn took, up to 10 ms, and not for 0.5 | −10 ±6% | +2 ±4%, with the next | By run: −42 ±19, −13 ±11, −2 ±6, −7 ±6 and **+14 ±6** |
| A front does | −2 ±6% | | |
| Logs never leave the node's thread | +3 ±6% | | CPU 0 ±1% |
| Logs leave at 0.1 of a core, and not 0.3 | | −1 ±5% | |
| Two fronts at most | +2 ±15% | | One run |
| Fronts' turns are twice as long | | −5 ±5% | The median rose 3 ±2% |
| Clients' turns of 3 ms, and not 1.5 | −4 ±6% | | CPU fell 3 ±1%, and the median rose 9 ±3% |
| Compilers and readers at `nice` 10 | −3 ±6% | | |

A ninth needs privilege, and ran only in the whole load: **nodes' loops at `nice` −10.** They then got their cores, and the sale's longest write fell from 14.2 s to 4.6. But the producers' loops starved in their place, and other keys' typical second rose from 118 ms to 389.

## Every run

Times are in ms. *Others* is other keys' worst second, and *typical* their median one. The longest write includes the warm-up.

| load | seed | build | others | typical | longest write | mean stolen |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| `sale-beyond-the-ledger` | 401 | as it is | 889 | 28 | 14,357 | 0.9% |
| | | no log threads, and a build at `nice` 19 on two of its cores | 3,178 | 47 | 15,002 | 0.4% |
| `failover-at-peak` | 401 | as it is | 7,143 | 541 | 34,213 | 0.3% |
| | | no log threads | 3,834 | 465 | 25,307 | 0.3% |
| `flash-sale` | 401 | as it is | 2,490 | 389 | 16,460 | 0.4% |
| | | no log threads | 774 | 157 | 9,574 | 0.3% |
| … with a peak of 12 s | 401 | as it is | 668 | 118 | 14,223 | 0.1% |
| | | the first two switches, flipped; traced | 524 | 168 | 12,456 | 0.4% |
| | | both on | 831 | 410 | 11,265 | 0.4% |
| | | loops at `nice` −10 | 1,245 | 389 | 4,565 | 0.9% |
| ⅔ of `sale-beyond-the-ledger`, ending after the sale | 501 | traced | 176 | 35 | 1,137 | 0.2% |
| … with a peak of 4 s | 501 | traced | 39 | 34 | 528 | 0.2% |
| ⅔ of `flash-sale` | 502 | flipped | 66 | 32 | 2,150 | 1.4% |
| … with a peak of 11 s | 506 | logging its throttles | 60 | 27 | 223 | 0.7% |
| … with a peak of 60 s | 505 | flipped, and profiled for 6 s | 256 | 39 | 2,186 | 2.1% |
| | 506 | flipped | 89 | 26 | 2,552 | 0.4% |
| | 507 | flipped, beside a build at idle priority | 118 | 32 | 303 | 0.2% |
| … with TLS, 3 ms calls and a sale of 140,000 | 508 | flipped | 117 | 46 | 1,457 | 1.5% |

The runs with no log threads had a heap of 504 MB, and not 600. They won two pairs of three, in single runs that were all overloaded.
`bulk` on eight cores has [a page of its own](bugs/cold-start-on-few-cores.md). `announced-cliff` and the whole `real-ledger` were not run.

## Wrong guesses

- **That a node starves its clients,** since it reads them for 0.5 ms of a turn that may take 20. The first fit seemed to agree. With the whole turn waiting for a core, a larger share of it only moved the wait.
- **That log threads cost `sale-beyond-the-ledger` its 50 ms.** No flip shows that. One seed gave 176 and 39 ms through the same ramp, so two single runs with 50 and 187 need no change of code to explain them.
- **That the loop needs only a higher priority.** On a shared machine that takes the core from the producers.

## What is left

- **We infer that the 2 s writes are pacing's.** The three runs of the two thirds that had one were all paced, and from just after the ramp their slow sends waited in the producers. The hot key's p99 was then 0.1 to 1.1 s for 5 s or more, while its median was 130 ms at most and other keys' typical second under 40. The two that were never paced kept every write under 0.6 s.
  The one run that logged its throttles was not paced, so why some producers fall that far behind is not traced. [Turns](surge-turns.md) would replace that rate. Either mend changes the simulator's traces.
- In the run with a peak of 4 s, the sale was on three nodes of four. In the one that logged its throttles, it was on all four.
- A message must get cheaper, which means fewer packets: a node read 40,000 a second for about 55,000 messages.
- Whether a loop that has its own machine still waits so is not known. [On 90 brokers](where-time-goes.md) it waited for 0.19 of a core, and ran for 0.41.
