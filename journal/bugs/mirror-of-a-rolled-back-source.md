# mirror-of-a-rolled-back-source

- Status: open
- Class: Wrong answers
- Found by: an independent review

## How it showed

Each site was one real node. Three messages were copied, and then the source's only disk went back to an earlier copy, with no `cluster restore`. The source acknowledged more messages.
A planned switch ended with status 0, but the new site lacked some of those. They were left only in the fenced topic.

In a larger cluster it would take two disks of one log going back at once, which is [outside the promise](../../docs/guarantees.md#1-saved) for the earlier messages.

## Cause

A standby knows a message by its lane and offset at the source. A log that has gone back uses its offsets again, so the standby takes the new messages for repeats.

## Fix

Only in part. A copier or a switch ends with an error if a lane of the source is shorter than the standby's copy of it. A lane that has grown past that before either looks is not noticed, and nor is it by a copier that starts again afterwards.

A whole fix needs the standby to keep a digest with each watermark. Until then, [replace the standby](../../docs/second-site.md#ending-or-replacing-a-mirror) after any such rollback.

## Test

`MirrorGapsIT.aSwitchAfterARollbackFailsOrHasAllThatCameLater`, with `-Dbraid.slow=true`. Its second case fails without the check, and its third still fails.
