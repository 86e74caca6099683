# overtaken-within-limit

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A group is stopped although it is within its limit, or within retention; also just after the seek that is meant to recover it.

Trigger: a group with a limit is sought to a time, and its workers are not running yet. That is the documented recovery of an overtaken group.

## Cause

`Grants.addCursors` puts the cursor at `LaneIndex.offsetBefore`, a lower bound that may be the start of the lane. Only a worker's progress moves it on. `LaggingGroups.isOverLimit` measures the lag from that offset, and ignores `Cursor.sinceMillis`; so messages from before the seek's time overtake the group. `Feed.report` does allow for it, so the lag that is shown is under the limit.

## Fix

None yet.

## Cost

None yet.

## Test

`SoughtGroupOvertakenIT`, `LimitWithinRetentionTest`.
