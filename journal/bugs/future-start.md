# future-start

- Status: open
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md), which brought it

## How it showed

In a cluster whose clocks once went back by over 30 days, `group seek` to a time two days ahead said that the group now read from the end. It read 200 old messages again. Nothing is skipped.

## Cause

Nodes cannot tell such a start from a true date that is given while their clocks are far behind. `StartTimes` places it early, since the end would skip messages in that other case.

## Fix

None yet. No one placing suits both cases. Left to try: refusing such a start, which would stop seeks by the true date while the clocks are behind. `--to end` is not affected.

The fix that brought it stays, since its bug was worse: every seek by time was wrong.

## Cost

None yet.

## Test

`ClocksGoBackTest.aStartInTheFutureStillMeansTheEnd`.
