# overtaken-within-limit

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A group is stopped although it is within its limit, or within retention; also just after the seek that is meant to recover it.

Trigger: a group with a limit is sought to a time, and its workers are not running yet. That is the documented recovery of an overtaken group.

## Cause

`LaggingGroups` counted three things that the group was not owed. A seek to a time puts the cursor at a lower bound, and the messages between that and the time counted as unread. Retention by size was compared with the whole topic, which is over its size before each trim. And a group that was sought to old messages was charged their age from before the seek.

## Fix

It judges by a run whose last message the group is certainly owed (`Lane.runOwedTo`), and by the bytes from that run on. The limit counts from when the log adopted the group or its seek (`GroupAdoptions`).

## Cost

A checkpoint ends with each group's time of adoption. Older checkpoints are read; earlier versions cannot read the new. Only runs on the heap are consulted, so a sought group that never runs may be stopped well after its limit.

## Test

`LimitWithinRetentionTest`, `OvertakenGroupTest.aGroupThatIsSoughtToOldMessages…`, `SoughtGroupOvertakenIT`.
