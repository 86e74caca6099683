# Pacing only what stands

**Decision.** [Pacing](pacing.md) waits for a standing delay if the load has fitted before. It begins with short batches, and only for the largest split keys. Its limit does not rise while a large sale's commits are slow.
Other keys' worst second fell from 2 s to 279 ms in `oversized-sale`, and to 119 ms on 16 cores. **Both still miss 50 ms.**

## The problems
They come from [the last runs](quiet-runs.md), and from a build that logged each log's medians and limit every 50 ms.

| what we saw | cause | change |
| --- | --- | --- |
| A brief delay held the hot key for 300 to 600 ms | The first limit was what a producer offered: 21 a second, so a batch of 8 took 380 ms | Batches begin at 20 ms, and lengthen by as much as the log is late |
| It did so all through a sale that fits | With TLS the median is 7 to 9 ms, and passes 12 every few seconds. The limit rose by only a third in a second | Under a load that has fitted, the delay must last 400 ms, and the limit ends soon after the backlog |
| Large merchants waited with the hot key | Every split key was paced | Only those with a quarter of the largest's load are |
| Other keys waited 2 s in `oversized-sale` | Commits took 250 ms, so no report was 2.5 times as long, and the limit **rose** from 55 to 6,000. The *usual* delay rose from 7 ms to 158 | Slow commits lower the limit above the load at which the log was prompt, and otherwise hold it. The usual delay rises only after a second of that |

A log that is pacing also sheds no other key's lane, since its delay is the sale's backlog. That rule has no test or measurement of its own.

## On real processes
Each is one run on a calm VM of 32 cores, with 15 s of warm-up and 22 s of load. `flash-sale` held its peak for 12 s. All were safe. Times are in ms, and *others* is other keys' worst second.
The rows *before* are whole workloads, on other VMs. The first two designs shared a VM and seed 11. The last two shared another and seed 12, and have other work on the leader's CPU too. So the table does not isolate each change.

| workload | design | others | hot key's p99 | longest write |
| --- | --- | ---: | ---: | ---: |
| `flash-sale` with TLS | before | 68, 49 | 262, 264 | 1,597, 1,085 |
| | the first three changes, where one late period lengthens batches | 60 | 270 | 1,119 |
| | **all** | 57 | 106 | 615 |
| `flash-sale` on 16 cores | before | 199, 745 | 315, 999 | 1,551, 4,721 |
| | the first three | 442 | 1,081 | 2,897 |
| | … and any slow commit lowers the limit; late from 8 ms | 164 | 1,245 | 3,702 |
| | **all** | 119 | 2,064 | **5,519** |
| `oversized-sale` | before | 2,023 | 6,160 | 8,265 |
| | the first three | 1,982 | 11,469 | 12,035 |
| | **all** | 279 | 8,585 | 11,113 |
| | all, but full at 1.4 times the target, and 0.8 of the prompt load | 205 | 8,356 | 10,811 |

- With TLS, one of the three logs that we read was paced, for a second. The hot key had 275 ms then, and 46 to 79 in the peak's other seconds. So it still does not *recover* in 1 s.
- In `oversized-sale` the backlog was gone in the same second with and without the last change. Clients' collections paused for up to 113 ms there, which no pacing cures.
- `real-ledger`, `stale-producers` and `failover-at-peak` were not run again.

## In simulation
Fourteen of the scorecard's loads ran on seeds 811 to 813. Twelve did not change. These are the medians, before and after:

| load | others | hot key's late p99 |
| --- | --- | --- |
| `sale-of-twice-the-cluster` | 45, and 42. The worst seed fell from 54 to 45 | 3,989, and 3,988 |
| `sale-that-needs-batches` | 69, and 70 | 133, and **667** |

Trusting slow commits has [starved a sale before](bugs/paced-below-its-rate.md). These are the longest writes in seconds, in a sale of 42,000 a second whose disks slow as it peaks (`PacedOnABusyHostTest`):

| slow commits | syncs of 30 ms, half of the time | of 9 ms | of 30 ms |
| --- | ---: | ---: | ---: |
| are ignored, as before | 0.5 | 3.0 | 3.0 |
| count from 1.5 times the target, down to 0.7 of the peak | 8.1 | 5.6 | 10.8 |
| … only above the prompt load | 3.5 | 3.0 | 10.7 |
| **… from twice the target, down to 0.8** | 3.3 | 2.9 | 3.9 |

So we did not take the lower threshold of the last real run.

## The first limit of a few producers
`OversizedSaleTest` with six producers gave other keys 74 ms. Each period's medians and limit showed why. The ramp passed what the brokers could take, and the log set a limit 25% *above* the 2,050 a second that each producer sent.
That is meant to make thin producers batch, and these batched already. The log was found full 170 ms later, and its first cut only took the headroom back. The second had to wait 200 ms more, and the queue grew throughout.
We did not find which commit took that seed from 52 ms to 74. The fault is older, and how much it costs depends on when the ramp crosses.

| other keys' worst second, ms, on seeds 1 to 6 | | the sale's least rate |
| --- | --- | ---: |
| before | 74, 43, 60, 42, 42, 40 | 32,700 |
| the first cut is from what was being sent | 62, 42, 56, 40, 40, 51 | 32,300 |
| **no headroom for producers that send 400 a second** | 36, 42, 40, 37, 39, 43 | 34,600 |
| both | 35, 42, 40, 37, 39, 44 | 34,400 |

The rule that was kept also asks that commits be prompt, so that a slow disk takes no headroom away. Seeds 1 and 3 were run again with that, and gave the same figures.

## What failed, and wrong guesses
- **A limit that always ends as soon as the delay has.** A sale that needs batches then fills the broker within 100 ms. Other keys had 84 to 92 ms in `OversizedSaleTest`. So only a load that has fitted is let go quickly.
- **Waiting for each lengthening to take effect** halved the hot key's wait in `sale-that-needs-batches`. But a rising limit renewed the wait, and other keys had 65 ms in `sale-of-twice-the-cluster`.
- **That a seal caused the 2 s.** In the run that had 1,982 ms, no other key's lane was sealed from the first split until after the worst second.
