# slow-slice-lag

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [false-lag](false-lag.md)

## How it showed

One order had 3,000 messages that took a second each, while its lane's others went on. 2,932 were owed, and the lag was shown as 488.

## Cause

Only a slice that failed or replayed was counted. Any other was estimated from its share of recent pages, which says nothing of a backlog that came earlier. A count also began again whenever its slice changed workers.

## Fix

A slice is counted too if it is 3 s behind while another of its lane is not. A count belongs to a range, and not to a grant.

That left the estimate standing where all are behind, on the wrong guess that their shares then add up to the lane. They do so only if the slices stand at about one offset.
`SlowSliceLagIT` later showed 699 of 3,141: the other slices had [paused](slow-order-stops-its-lane.md) for over 3 s, so the slow order's count was dropped. Two of four runs that printed the lag throughout had such spells.
A slice that is 3 s behind the foremost, and has no whole count, is now sampled from the index in memory. [An older backlog](old-backlog-lag.md) was still estimated.

## Cost

The reads of the index that [false-lag](false-lag.md) added are made for such slices too: at most 8 MB a second for each lane and group. A report looks at up to about 3,000 items in memory for each slice that it samples.

## Test

`StuckLagTest.soIsThatOfAnOrderThatIsOnlySlow` and `evenOnceEverySliceIsBehind`, `SlowSliceLagIT`.
