# slow-order-stops-its-lane

- Status: fixed
- Class: Delays
- Found by: tracing a failure of `SlowSliceLagIT`

## How it showed

One order had 3,000 messages that took a second each, and had been given a slice of its own. In two of eight real runs, every other slice of its lane then stood still, for longer each time, and for over 10 s by the end. In simulation another order waited 20.5 s.

## Cause

`Balancer.isCaughtUp` took the slow slice for caught up. Its `workNanos` is its share of recent pages times the group's typical cost, and came to about 1 ms for 2,900 s of work. Its worker reads nothing ahead, and so reports no queue.
So the leader tried to rejoin it. That stops every slice of the lane at one offset, which the slow one cannot reach. For an isolated slice each attempt waits [twice as long](slices-never-rejoin.md), up to 20 s. For any other it is 20 ms.

## Fix

A slice whose oldest message is 3 s old is not caught up, whatever the estimate says. That age is known exactly.

The estimate itself stays. To mend it takes both a count of the slice and the cost of its own calls, which no worker reports. Cuts, seals and merges go by it too, and one order cannot be cut.

## Test

`SlowOrderRejoinTest`.
