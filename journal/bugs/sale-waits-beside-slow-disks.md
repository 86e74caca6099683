# sale-waits-beside-slow-disks

- Status: open
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace
- Summary: When every disk takes 60 ms to sync, a sale's p99 stays above a second. With 30 ms, a write of a large sale waited 12 s
- Fix: tried

## How it showed

When every disk takes 60 ms to sync, a sale's p99 stays above a second.

On a5a6928b it was 1.1 to 2.2 s on six seeds of twelve.

A large sale waits longer. In `PacedOnABusyHostTest.norDoesOneOfALargeSale`, which CI leaves out, a write waits 5.8 s if syncs take 30 ms half of the time, and 11.8 s if they always do. Both cases fail at a9ecc7af. They took 3.3 and 3.9 s when they were written.

## Cause

The large sale was traced. Its ramp of 1 s leaves a log taking a quarter of the sale for the most that it can carry promptly. So whenever the load passes 10,000 a second, slow commits count as a full log, and the rate is cut by 30%.
That comes about once a second, so the delay is never taken for the usual one. The small sale was not traced.

## Fix

[Turns in place of a rate](../surge-turns.md) never look at commits, and the large sale's longest write was then 0.16 s. They are only a patch.

## Test

`OversizedSaleTest.aSaleIsNotStarvedForADelayThatItDoesNotCause`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
