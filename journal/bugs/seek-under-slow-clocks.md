# seek-under-slow-clocks

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md)

## How it showed

Every node's clock was 40 days behind for a while, and was then put right. A seek to a true time in that spell skipped 918 messages that were sent after it.

## Cause

A start goes by timestamps, which follow the median of the clocks. While most clocks are behind, a message's timestamp is earlier than its true time.

## Fix

A start now [goes by measured age](../starts-by-age.md). This page once argued that no fix was possible, since slow clocks that are put right look like an outage. They do, but only an exact landing is impossible: an early one is right in both.

## Cost

A start from before an outage lands early by that outage.

## Test

`ClocksGoBackTest.aTrueTimeAtWhichTheyWereDaysBehindSkipsNothingLater`, and `StartByAgeTest`.
