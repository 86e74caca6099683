# slow-order-stops-its-lane

- Status: open
- Class: Delays
- Found by: tracing a failure of `SlowSliceLagIT`
- Summary: A slow order with a backlog, and a handler that takes one message at a time, can stop a group's delivery of the whole lane for up to 20 s, again and again

## How it showed

One order had 3,000 messages that took a second each, and had been given a slice of its own. In two of eight real runs, every other slice of its lane then stood still, for longer each time, and for over 10 s by the end. In simulation another order waited 20.5 s.

## Cause

`Balancer.isCaughtUp` takes the slow slice for caught up. Its `workNanos` is its share of recent pages times the group's typical cost, and came to about 1 ms for 2,900 s of work. Its worker reads nothing ahead, and so reports no queue.
So the leader tries to rejoin it. That stops every slice of the lane at one offset, which the slow one cannot reach. For an isolated slice each attempt waits [twice as long](slices-never-rejoin.md), up to 20 s. For any other it is 20 ms.

## Fix

[A patch](../trials/slow-order/no-rejoin-while-behind.patch) rejoins no slice whose oldest message is 3 s old. The test's longest wait is then 1.9 s.
It has not been merged, since it changed the traces of 9 seeds in 60, though all passed, and there was no time to run them all again before the release.

## Test

`SlowOrderRejoinTest`. Its mark accepts a pass, since two other seeds, with three workers, showed no such stop.
