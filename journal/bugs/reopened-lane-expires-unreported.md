# reopened-lane-expires-unreported

- Status: open
- Class: Wrong answers
- Found by: a developer (a model), by reading. The simulator shows its cause, and no script was written

## How it showed

A bookmark has passed a sealed lane. Two disks go back, and the lane is open again. It saves new messages, is sealed, and is retired by retention, all before the bookmark's next read.
Those messages have expired, so the read should stop or report a gap. It does neither if:

- its child's log did not go back, and so knows only the first end; or
- the lane ended at the same offset in both histories, and its new child was empty and has been retired too.

A lane that a bookmark finished under a5a6928b has no end in it either, like any [place from before format 5](../history-stamps.md#limits).

## Cause

A retired lane leaves no stamps. Its child keeps only the offset at which it ended, as of the child's birth.

## Fix

One was tried in the reader: a bookmark now [knows the children of the seal that it passed](bookmark-passes-a-second-seal.md). That catches a lane with a new child, and fails here. A surviving child answers just as if nothing had gone back, and the parent's log has forgotten the lane, so no reader can tell.

A lane that a repair seals again would have to tell its descendants in other logs of its new end and last stamp, before it may be retired. That needs a new command and message, and was not built.

## Cost

None.

## Test

`LostLineageTest.aSurvivingChildLearnsWhereItsReopenedParentEnded`, which is marked. The parent ends at 7, and its child takes it to be empty.
