# false-in-sync

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A swapped disk is listed as in sync for a second (the cause of `healthy-with-an-empty-disk`).

## Cause

A leader listed a follower as in sync for a second after it last was, and took no notice that its process had ended. Health, and the simulator, went by that list.

## Fix

A leader forgets a follower's progress as soon as it finds its port closed, or hears its inquiry (`FollowerProgress.forget`). A machine that only falls silent stays in the leader's list for up to a second, so health also needs the replica's own word ([healthy-with-an-empty-disk](healthy-with-an-empty-disk.md)). The simulator no longer waits a second after "whole" before it takes another disk.

## Cost

None.

## Test

`RestartTest.aLeaderDoesNotListASwappedDiskAsInSync`, `ViewsTest.aReplicaIsInSyncOnlyOnItsOwnWord`.
