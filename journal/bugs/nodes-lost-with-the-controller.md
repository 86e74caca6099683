# nodes-lost-with-the-controller

- Status: fixed
- Class: Loss
- Found by: a tester of the fix of [controller-forgets-a-change](controller-forgets-a-change.md)

## How it showed

One of three nodes was down while the cluster grew to six. The other two then started on snapshots from before that. Health said that all was well, and the three new nodes stopped with `this folder is newer than the backup`.
Their logs had lost no disk, and 694 acknowledged messages could not be read.

## Cause

The controller knows of no log on those nodes, so it waits for none. No node that it admits knows of them.

## Fix

The controller merges the directory of nodes that it does not know, once it has heard a majority of one of their logs. Until then such a node waits, and health names it.
One added node has no log's majority, so it stops [as before](node-newer-than-the-backup.md). After a restart the controller skips some thousands of IDs, since it cannot wait for nodes that it has forgotten. [The journal](../lost-lineage.md) has the reasons.

## Cost

A restore that is not declared, and misses two added nodes of one log, gets their topics back.

## Test

`LostNodesTest` and `NewerThanTheBackupTest`; on real processes, `LostNewsIT`.
