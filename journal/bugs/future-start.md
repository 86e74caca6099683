# future-start

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md), which brought it

## How it showed

In a cluster whose clocks once went back by over 30 days, `group seek` to a time two days ahead said that the group now read from the end. It read 200 old messages again. Nothing is skipped.

## Cause

Nodes cannot tell such a start from a true date that is given while their clocks are far behind. `StartTimes` placed it early, since the end would skip messages in that other case.

## Fix

At first the controller [refused such a start](future-start-is-refused.md). It now [goes by measured age](../starts-by-age.md).

## Cost

None.

## Test

`ClocksGoBackTest.aStartInTheFutureMeansTheEnd`.
