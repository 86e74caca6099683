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

**The allowance.** The virtual queue drains at what other keys leave of the worker, so it is about as long as the real one. A key may still take twice its usual rate, or a busy group would split its large keys for nothing.

**Arrival order.** The worker served its shortest queue first. That is best for the mean, and worst for the tail: on a worker that was briefly full, the flooded slice got nothing, and its children waited for it.
Slices with a backlog must still yield. With that line at 30 ms of work, the first load had 23 / 57 on 30 seeds; at 50 ms, 21 / 38. It is at 40, since a slice just under the line delays its whole worker by as much.

**A slice, if it is too late for a seal.** A seal over a backlog makes lane-mates wait for all of it. So at 100 ms of backlog the key is cut out as a slice instead, and its lane-mates read past it. That needed a helper before, and now stays on the same worker.
Slices alone would need no seals. But if the sale then outgrew its broker, the split would come over the whole backlog.

**The past outlives a leader.** A new leader took every split key for a surge for 3 s, and then took a sale for usual. A leader now sends its followers the usual rates, every 2 s and after a split.
Committing them would outlast a restart of all three replicas, for a new stored format. Followers cannot work them out, since a child's past comes from another log.

## Wrong guesses

That the allowance was the whole cause. It cured the seconds, but left the tail over 50 ms in five loads of nine.
