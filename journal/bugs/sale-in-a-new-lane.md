# sale-in-a-new-lane

- Status: open
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

A sale that begins as its lane opens can take its lane-mates' p99 to 94 ms.

The test runs ten sales. On a5a6928b one passed 50 ms on six seeds of fourteen.

## Cause

Not traced.

## Fix

None has been tried.

## Test

`RepeatedSalesTest.aSaleIsNoticedInALaneThatHasOnlyJustOpened`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
