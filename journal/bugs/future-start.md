# future-start

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md), which brought it

## How it showed

In a cluster whose clocks once went back by over 30 days, `group seek` to a time two days ahead said that the group now read from the end. It read 200 old messages again. Nothing is skipped.

## Cause

Nodes cannot tell such a start from a true date that is given while their clocks are far behind. `StartTimes` placed it early, since the end would skip messages in that other case.

## Fix

No one placing suits both cases, so the controller refuses such a start, as invalid, and says why. A group that exists is not refused. `--to beginning` and `--to end` always work.

## Cost

Availability, in a cluster whose clocks once went back by over 30 days: a start that is over a day ahead of them is refused for ever. That includes the true date while they are behind, and a timestamp from while they were ahead.
That breaks the promise that a start in the future means the end, so it is [an open bug](future-start-is-refused.md).

## Test

`ClocksGoBackTest.aStartFarInTheFutureIsRefused…`.
