# slow-slice-lag

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [false-lag](false-lag.md)

## How it showed

One order had 3,000 messages that took a second each, while its lane's others went on. 2,932 were owed, and the lag was shown as 488.

## Cause

Only a slice that failed or replayed was counted. Any other was estimated from its share of recent pages, which says nothing of a backlog that came earlier. A count also began again whenever its slice changed workers.

## Fix

A slice is counted too if it is 3 s behind while another of its lane is not. Where all are behind, the estimate stands, and their shares add up to the lane. A count belongs to a range, and not to a grant.

## Cost

The reads of the index that [false-lag](false-lag.md) added are made for such slices too: at most 8 MB a second for each lane and group.

## Test

`StuckLagTest.soIsThatOfAnOrderThatIsOnlySlow`, `SlowSliceLagIT`.
