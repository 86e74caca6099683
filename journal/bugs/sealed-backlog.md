# sealed-backlog

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Short of CPU, a sale's writes wait 3 to 19 s, and other keys up to 17 s. On 18 cores that is a regression from 6f46935 (3.4 to 6.2 s, against 0.6 to 2.9). In simulation, a seal releases every producer's backlog at once.

## Cause

A lane is sealed while its producers hold a backlog behind narrowed windows. That is the usual state of a lane that is shed, or split again, on a cluster that is short of CPU.

`ProducerCore.reroute` puts the backlog in new outboxes, and a new `Window` starts at 1,024 sends. So every producer sends its whole backlog at once, and the queue that the windows had kept in the producers lands in front of the child's leader and all its other keys.

## Fix

The cause that was traced is fixed: a sealed lane's narrowed window is shared out among the outboxes that take its backlog, so the backlog stays in its producers. `SealedBacklogTest` shows that.
It stays open until `flash-sale` has been run on 18 cores, in turn with 6f46935. A second suspect is untouched: the lanes of a split key report no delay.

`flash-sale` (seed 1) was then run on 18 cores, in turn with c79de7e. All six runs were safe, and all missed both bounds.

| | longest write, s | other keys' worst second, s | broker CPU, s per million | CPU stolen by the host |
| --- | --- | --- | --- | --- |
| c79de7e | 5.8, 10.7, 14.4 | 0.8, 7.7, 15.0 | 33.9, 34.9, 32.3 | 0.4, 0.9, 9.3% |
| fa3521d6 | 15.5, 19.8, 15.4 | 8.9, 10.1, 6.8 | 33.9, 33.9, 34.5 | 4.7, 4.5, 3.0% |

So that cause is not the only one. **Every longest write was longer than before**, and this round's fixes may have made it worse. The uneven host leaves that unproven.

## Cost

After a seal, a producer whose window was narrow takes a few round trips to widen it again.

## Test

Cannot be tested: what remains is a measurement, which takes 18 cores with nothing else on them.
