# merge-refused-after-a-stall

- Status: fixed
- Class: Stops
- Found by: `LastReleaseIT`, in CI

## How it showed

A merge by hand was refused for 90 s, as "the other log is down or too busy".

## Cause

A log that sheds a lane takes none back beyond half of its load at the time, and forgets that over ten minutes. That keeps automatic moves from bouncing, but it also met an operator's moves, with which a merge begins. One stall of a cold JVM is enough.

The failed run's logs were not kept. On two cores the same test shed lanes, and asked for 344 moves in 14 merges. The simulator then gave the same error.

## Fix

A reservation says that an operator asked for it, and is then judged only by the log's present load and delay.

## Cost

A field in format 5, so it holds only after `cluster upgrade`.

## Test

`ReliefTest.aLogThatHasShedAndRecoveredTakesALaneThatAnOperatorMoves`.
