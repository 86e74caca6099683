# reopened-lane-expires-unreported

- Status: fixed
- Class: Wrong answers
- Found by: a developer (a model), by reading. The simulator shows its cause, and no script was written

## How it showed

A bookmark has passed a sealed lane. Two disks go back, and the lane is open again. It saves new messages, is sealed, and is retired by retention, all before the bookmark's next read.
Those messages have expired, so the read should stop or report a gap. It did neither if:

- its child's log did not go back, and so knows only the first end; or
- the lane ended at the same offset in both histories, and its new child was empty and has been retired too.

A lane that a bookmark finished under a5a6928b has no end in it either, like any [place from before format 5](../history-stamps.md#limits).

## Cause

A retired lane leaves no stamps. Its child keeps only the offset at which it ended, as of the child's birth.

## Fix

From format 6, there is one rule for each case.

- A lane that a repair has sealed again is never retired. Its messages expire, and its record stays, with its end and its last stamp. A bookmark compares those as it does for any lane. The lane's leader tells its children's logs, so that they are retired without it.
- A child keeps the stamp of its parent's last message, beside the end, and passes both on while it is empty. A bookmark that has read another message there stops with `has gone back`.

| Option | Why not |
| --- | --- |
| A bookmark [knows the children of the seal that it passed](bookmark-passes-a-second-seal.md) | Built. A surviving child answers just as if nothing had gone back |
| Keep the lane, and let its descendants wait for it | None of them would ever be retired |
| The lane tells its descendants of its new end | A child that has messages passes on only its own end, so the news would have to be handed down for good |
| Report a gap whenever a bookmark's lane and its child are both retired | Ordinary splits and merges of a quiet key would report false losses |

## Cost

Each rollback leaves the record of each lane that it sealed again, and of each lane of copies, until the topic is deleted. `lane tree` shows them, with no messages. Each ancestor that a lane remembers takes 8 more bytes. Formats 4 and 5 [keep part of the bug](reopened-lane-expires-before-the-upgrade.md).

## Test

`LostLineageTest.aReopenedParentOutlastsItsMessagesAndItsSurvivingChild` and `aChildKnowsTheHistoryOfItsParentsLastMessage`; and for the bookmark, `RetiredLaneTest`.
