# sale-waits-beside-slow-disks

- Status: open
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

When every disk takes 60 ms to sync, a sale's p99 stays above a second.

On a5a6928b it was 1.1 to 2.2 s on six seeds of twelve.

## Cause

Not traced.

## Fix

None has been tried.

## Test

`OversizedSaleTest.aSaleIsNotStarvedForADelayThatItDoesNotCause`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
