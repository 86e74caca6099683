# splits-by-hand

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A topic's owner splits it until nodes run out of heap, again at every restart.

## Cause

`Decisions` limits only starting lanes, and `Splits.isAllowed` only automatic splits. `ManualSeals.planFor` and `Splits.byHand` check neither. A leader keeps a `Meter` of about 20 KB for each open lane.

## Fix

None yet.

## Cost

None yet.

## Test

`SplitsByHandIT`.
