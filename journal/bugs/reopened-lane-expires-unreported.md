# reopened-lane-expires-unreported

- Status: open
- Class: Wrong answers
- Found by: a developer (a model), by reading. A unit test shows the first case, and no script was written

## How it showed

A bookmark has passed a sealed lane. Two disks go back, and the lane is open again. It saves new messages, is sealed, and is retired by retention, all before the bookmark's next read.
Those messages have expired, so the read should stop or report a gap. It does neither if:

- the lane ended at the same offset in both histories;
- its child's log did not go back, and so knows only the first end; or
- its child knows no end, being from format 4 or from a repair.

A lane that a bookmark finished under a5a6928b has no end in it either, like any [place from before format 5](../history-stamps.md#limits).

## Cause

A retired lane leaves no stamps. Its child keeps only the offset at which it ended, as of the child's birth, and [that is all that a bookmark can compare](bookmark-passes-a-reopened-lane.md).

## Fix

None was tried. The first case needs the last stamp beside that offset. The others need a lane that is sealed again, or repaired, to tell its children of its new end. Both change what a lane stores.

## Cost

None.

## Test

`RetiredLaneTest.orHasBeenRetiredWithAsManyOfAnotherHistory`, which is marked.
