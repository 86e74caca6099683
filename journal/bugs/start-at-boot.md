# start-at-boot

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md)

## How it showed

In a cluster whose clocks had once been far ahead, a seek to the present that came just after every node had restarted succeeded, and the group read 300 old messages again.

## Cause

No node stores its era. Until a log had reported, `StartTimes` took the controller's era 0 for the logs'.

## Fix

The controller [asks the topic's logs](../starts-by-age.md) where a start falls, and assumes no era.

## Cost

A start at a time waits for those logs.

## Test

`ClocksGoBackTest.aStartIsExactOnceClocksThatWereAheadAreRight`, with a restart.
