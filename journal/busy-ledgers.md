# A busy ledger

**Decision.** A surging key leaves its lane once it has taken what its worker had to spare, whether or not another worker could help. A worker serves the slices that keep up in the order of arrival.

## The problem

`FullLedgerTest` missed 50 ms on one seed in ten, as its sale rose. Reading the code for that showed a far larger hole: the flood detector was off unless the group had two workers, one of them under half busy.
Every load so far had such a worker. Loads that had none, in the simulator, kept other keys waiting for seconds.

## What each change gains

Other keys' worst second in ms, as mean / worst of seeds 1 to 6. Each worker takes 1,000 a second.

| load | before | the allowance, and no need of a spare worker | and arrival order |
| --- | ---: | ---: | ---: |
| 8 workers, 56% busy; a fast ramp | 53 / 91 | 36 / 63 | 24 / **57** |
| 4 workers, 60% busy; a ramp | 649 / 780 | 37 / 81 | 25 / 41 |
| 4 workers, 70% busy; a cliff | 1,028 / 1,107 | 42 / 73 | 27 / 36 |
| 1 worker | 2,289 / 2,378 | 19 / 31 | 17 / 25 |
| 2 workers; a ramp of 1 s | 152 / 789 | 21 / 40 | 16 / 24 |
| 2 workers; a ramp of 8 s | 1,122 / 1,375 | 14 / 19 | 11 / 14 |
| 2 workers; four sales | 2,316 / 2,784 | 20 / 34 | 16 / 19 |
| 4 workers; six sales of 0.6 of a worker | 2,924 / 3,278 | 38 / 116 | 29 / 48 |
| 8 workers; a large key, and six sales of 1.5 | 557 / 1,313 | 51 / 72 | 25 / 36 |
| 4 workers, 70% busy; no sale | 15 / 18, no seal | the same | 13 / 20, no seal |

With every change, on seeds 101 to 106, nine of those loads had 40 ms at most. The six small sales had 52 / **103**, which is [an open bug](bugs/small-sales-rise-together.md).
The load of `besideALargeKeyThatStaysSplit` had 17 / 32 on seeds 1 to 30, where its rise had 26 / 68 before. `short-bursts` made as many needless seals as before, and `skew` and the four stalls made none.

**The allowance.** The virtual queue drains at what other keys leave of the worker, so it is about as long as the real one. A key may still take twice its usual rate, or a busy group would split its large keys for nothing.

**Arrival order.** The worker served its shortest queue first. That is best for the mean, and worst for the tail: on a worker that was briefly full, the flooded slice got nothing, and its children waited for it.
Slices with a backlog must still yield. With that line at 30 ms of work, the first load had 23 / 57 on 30 seeds; at 50 ms, 21 / 38. It is at 40, since a slice just under the line delays its whole worker by as much.
Strict order failed `GateTest`: four children began on one worker within 0.2 ms, and the last waited 50 ms for the others' first pages. So a page now moves back by a quarter of the time that it has had.

**A slice, if it is too late for a seal.** A seal over a backlog makes lane-mates wait for all of it. So at 100 ms of backlog the key is cut out as a slice instead, and its lane-mates read past it. That needed a helper before, and now stays on the same worker.
Slices alone would need no seals. But if the sale then outgrew its broker, the split would come over the whole backlog.

**The past outlives a leader.** A new leader took every split key for a surge for 3 s, and then took a sale for usual. A leader now sends its followers the usual rates, every 2 s and after a split.
Committing them would outlast a restart of all three replicas, for a new stored format. Followers cannot work them out, since a child's past comes from another log.

## On real processes

The whole workloads, at cff594d7, on one VM of 32 cores, with each slow trace logged. That is before the last two changes. All were safe, and no send failed. Times are in ms.

| workload | seed | worst second: largest key, lane-mates, new neighbours | longest write | CPU withheld | notes |
| --- | ---: | --- | ---: | ---: | --- |
| `sale-beyond-the-ledger` | 1201 | 49.9, 45, 45 | 658 | 1.9% | The ledger was 96% busy. A build ran on eight of the cores |
| … shortened, under a profiler | 1202 | **96, 95, 94** | 2,382 | 1.8% | 20 splits |
| `failover-at-peak` | 1201 | **102, 124, 106** | 853 | 2.1% | Two seconds of 50 were over 40 |
| `flash-sale` | 1201 | **80, 77, 65** | 1,568 | 5.4% | The hot key was paced throughout |
| … | 1202 | **408, 221, 295** | 2,923 | 7.6% | |
| `real-ledger` | 1201 | **147, 143, 141** | **3,071** | 3.5% | A build ran on eight of the cores |
| … | 1202 | **991, 1,532, 2,294** | **18,185** | 9.5% | Two builds ran beside it |

| bad second | where the late messages were | cause |
| --- | --- | --- |
| 49.9, before the sale | queue and commit, on every node | The shared disk stalled for 40 ms |
| 45 and 96, at the peak | 8 to 20 ms in each of network, queue, commit and worker, on some nodes | **The sale was on four nodes of six, and on three.** See below |
| 70, two seconds after a killed leader's split | the same, on one node | The new leader saw no slope, and split five ways. All five split again at once, and this node then met the sale for the first time. Not mended |
| 124, as a node was killed at the peak | the producer, for sends to every node. It grew to 80 ms over 200 | We infer that the loops, which hundreds of producers share, fell behind as each looked for the new leader. Not mended |
| `flash-sale` and `real-ledger`, at the peak | the same four stages, on all nodes | The nodes' loops were full. The gate took no time until they were far behind |

The ramp's first second had 18 to 48 ms, but for 69 and 120 in `real-ledger`.

**Placing a sale.** Slow workers have a sale split off at 5,000 a second, on its way to 250,000. Its parts were placed by their rates so far, which were smaller than the differences between the nodes.
So the nodes with a large merchant got none, and the others took 60,000 or 80,000 a second each, where 42,000 would have done. Each part now counts for at least a quarter of a lane's limit. `SalePlacementTest` went from three logs of six to all.

## Wrong guesses

- That the allowance was the whole cause. It cured the seconds, but left the tail over 50 ms in five loads of nine.
- That the seal or the ledger set the worst second on real processes. The nodes' loops did.

## With placement, log threads and fair relays

These are single runs of seed 1301 on 32 idle cores, with the nodes and clients of cbf95f64. All were safe, and no send failed. **None kept 50 ms.** Runs with over 3% stolen do not count.

| workload | other keys' worst second, ms | longest write, s | mean stolen CPU |
| --- | ---: | ---: | ---: |
| `flash-sale` | 69 | 2.2 | 2.2% |
| the same on seed 1, with a partitioned copy | 129 | 2.8 | 2.5% |
| `sale-beyond-the-ledger` | 187 | 3.4 | 1.5% |
| `announced-cliff` | 89, and the hot key 1,122 | 2.5 | 1.6% |
| `failover-at-peak` | 664 | 4.4 | 16.7% |
| the same, with a heap too small for log threads | 94 | 2.2 | 0.6% |
| `real-ledger` | 373 | 9.8 | 7.8% |

`sale-beyond-the-ledger` had 50 ms at cff594d7, on another seed. Whether the seed or one of the three changes cost that is not known, but [later runs](short-of-cores.md) found no harm in log threads, and as wide a spread on one seed. The copy's lag was under 0.5 s after its first two seconds.
