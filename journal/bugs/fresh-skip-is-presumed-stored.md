# fresh-skip-is-presumed-stored

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A named producer stored rows 1 to 20 but for row 10, in a lane whose parent had been retired, and the lane split. Row 10 was then confirmed as a presumed duplicate, though it was never stored and none of the name's rows had expired. It takes `replaying`, or a client of a5a6928b.

## Cause

A search answered "too old to tell" whenever any ancestor was retired or trimmed, even if it had found a lower number in a younger lane.

## Fix

A lower number now rules out the ancestors of its lane, as it did the earlier part of that lane. The row fails as unknown, with any option (`ReadBacks`).
After a planned switch a skipped row may still be presumed, since a mirror interleaves its source's lanes.

## Cost

An honest row that expired with one parent of a merge is not presumed while the child retains a lower number that was sent to the other.

## Test

`ProvedDuplicatesTest.aSkippedRowIsNeverPresumedThoughAnAncestorHasExpired`.
