# fresh-skip-is-presumed-stored

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

A named producer stored rows 1 to 20 but for row 10, in a lane whose parent had been retired, and the lane split. Row 10 was then confirmed as a presumed duplicate, though it was never stored and none of the name's rows had expired. So the guide's example would delete a row that the topic lacks (B7, B15). It takes `replaying`, or a client of a5a6928b.

## Cause

A search answered "too old to tell" whenever any ancestor was retired or trimmed, even if it had found a lower number in a younger lane. It did the same for any name that a planned switch had carried over.

## Fix

A lower number now rules out the ancestors of its lane, as it did the earlier part of that lane. The row fails as unknown, with any option (`ReadBacks`).
A lower number also rules out the site from which the topic was switched, unless it is [a copy from another position](switch-stops-an-honest-replay.md). A row with no lower one in its lanes [is still presumed](lone-skip-is-presumed-stored.md).

## Cost

An honest row that expired with one parent of a merge is not presumed while the child retains a lower number that was sent to the other. It fails as unknown.

## Test

`ProvedDuplicatesTest.aSkippedRowIsNeverPresumedThoughAnAncestorHasExpired`, `SkippedRowsTest.aSkippedRowIsNotPresumedAfterAPlannedSwitch`, and [its script](../../testing/repro/record/fresh-skip-is-presumed-stored). `CLIENT=CHECKOUT` gives that script another release's client.
