# small-sales-rise-together

- Status: open
- Class: Delays
- Found by: fresh seeds for the fix of [sale-in-a-busy-group](sale-in-a-busy-group.md), of which it is what is left
- Summary: When several small sales rise at once on a few workers, one's lane-mates can have a p99 of 103 ms for a second

## How it showed

When several small sales rise at once on a few workers, one's lane-mates can have a p99 of 103 ms for a second.

The load is six sales of 0.6 of a worker, on four workers. Two of seeds 101 to 106 missed, with 89 and 103 ms. In both, the second sale's lane-mates were late from 70 or 80 ms before its seal, and were acknowledged promptly.

## Cause

Not traced. The detector saw 14 ms of work when the wait was over 100, so it took the worker to have more room than it had.
That room comes from the worker's statuses, which lag a rise in another of its lanes. And a slice with over 40 ms of work yields to the others.

## Fix

None has been tried. The detector could also heed the slice's real backlog, which its leader knows.

## Test

`FullLedgerTest.andSoOnSeedsWhereOneOfThoseIsNoticedLate` is marked. The result depends on the seed, so one pass proves no fix.
