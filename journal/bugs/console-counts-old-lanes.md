# console-counts-old-lanes

- Status: fixed
- Class: Wrong answers
- Found by: `PageTest`, which failed once on a busy machine

## How it showed

For one refresh the console showed a split, and beside it the count of open lanes from before the split. The test took that count for the end of the merges.

## Cause

The page asks about the cluster, and then about the topic. The count came from the first answer, and the seals from the second.

## Fix

Both come from the second.

## Cost

None.

## Test

`PageTest.itsCountOfLanesIsAsNewAsItsSeals`. The test that first showed it is unchanged.
