# backlogs-stay-with-the-first-worker

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Delay.** N21 ("any number of workers share a group's work").
- **Trigger:** eight lanes each have one sub-key's backlog, and no arrivals. One of eight workers starts 2 s before the rest.
- **Effect:** in 45 s it handled 4,691 of 12,000, and the other seven handled none.
- **Runs:** 2 of 2. **Control** (50 sub-keys a lane): all, about 1,500 each.
- **Cause:** such a slice cannot be cut, and `Rebalancer.java:121,142` moves no slice for its backlog.

## Fix

A slice that is far behind and cannot be cut moves whole to an idle worker, if its own is full and gives it under 0.6 of its time. The worker's other backlogs may be another leader's, so this goes by the slice's pace.

At first each such slice moved at once. Two leaders then chose the same idle worker in step, again and again: 39 moves for eight slices. So each now moves with a chance of a half.

## Cost

None known. A slice that has a worker to itself stays.

## Test

`UncutBacklogTest.thoseOfOneSubKeyEachSpreadToIdleWorkers`.
