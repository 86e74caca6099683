# healthy-with-an-empty-disk

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

Health ends with 0 while a replaced disk is empty, so a script wipes the next one. A group read 0 of 20,000.

## Cause

Health took a leader's word for who is in sync, and that word is up to 1.4 s old ([false-in-sync](false-in-sync.md)). It also checked each replica that a node reported, but until it has the directory, an empty node reports none.

## Fix

A node counts as in sync only if its own report has that log's replica, as a follower or leader in the leader's term (`Snapshot.inSync`). A replica on a new disk says so only once it has caught up. "Healthy" needs every voter to be in sync.

## Cost

None.

## Test

`ViewsTest.aReplicaIsInSyncOnlyOnItsOwnWord`; on real processes, `ReplaceDisksInTurnIT`.
