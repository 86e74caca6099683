# future-start-is-refused

- Status: open
- Class: Stops
- Found by: a reviewer, as the cost of the fix of [future-start](future-start.md)

## How it showed

A start in the future is promised to mean the end. In a cluster whose clocks once went back by over 30 days, a new group or a seek with a start that is over a day ahead is refused, for ever. `--to end` works, and groups that exist go on.

## Cause

The controller refuses it on purpose (`StartTimes.isAmbiguous`).

## Fix

None is possible without a wrong answer. Take two clusters whose clocks showed 2060, and now show 2030. In one it is 2030, and a start in 2059 is in the future, and must give no old message. In the other it is 2060, and that start is in the past, and must skip nothing sent since.
Their nodes have seen exactly the same, so any placing is wrong in one of them. Placing it early was tried, and was [that bug](future-start.md). Placing it at the end skips messages, which is worse than a refusal.

## Cost

None yet.

## Test

`ClocksGoBackTest.aStartFarInTheFutureMeansTheEnd`.
