# future-start-is-refused

- Status: fixed
- Class: Stops
- Found by: a reviewer, as the cost of the fix of [future-start](future-start.md)

## How it showed

A start in the future is promised to mean the end. In a cluster whose clocks once went back by over 30 days, a new group or a seek with a start that is over a day ahead is refused, for ever. `--to end` works, and groups that exist go on.

## Cause

The controller refuses it on purpose (`StartTimes.isAmbiguous`).

## Fix

A start now [goes by measured age](../starts-by-age.md), and is in the future only if it is so by every node's clock and by the caller's. The caller's clock tells a true date that the nodes no longer show from one that has yet to come, so nothing is refused.

## Cost

If the caller's clock is as far behind as every node's, a true date means the end. An age needs no clock.

## Test

`ClocksGoBackTest.aStartInTheFutureMeansTheEnd`.
