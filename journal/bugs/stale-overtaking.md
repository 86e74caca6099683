# stale-overtaking

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A report from before retention was raised stops a group. It was suspected from reading, and reproduced by delaying one heartbeat for 300 ms.

## Cause

The report named the group's limit, and not the retention that it was judged by.

## Fix

It names the topic's settings too, and is void if the topic keeps more by the time that it is applied (`ClusterMetadata.isCurrent`).

## Cost

That of [stale-leader-overtakes](stale-leader-overtakes.md).

## Test

`OvertakenGroupTest.aReportThatWasMadeBeforeRetentionWasRaisedStopsNobody`.
