# nodes-lost-with-the-controller

- Status: open
- Class: Loss
- Found by: a tester of the fix of [controller-forgets-a-change](controller-forgets-a-change.md)

## How it showed

One of three nodes was down while the cluster grew to six. The other two then started on snapshots from before that. Health said that all was well, and the three new nodes stopped with `this folder is newer than the backup`.
Their logs had lost no disk, and 694 acknowledged messages could not be read.

## Cause

The controller knows of no log on those nodes, so it waits for none. No node that it admits knows of them.

## Fix

None was built. A restore that is not declared, and misses an added node, looks the same, and to follow that node was [a loss](node-newer-than-the-backup.md).

The nodes delete nothing. **Do not empty their folders.** Export their messages.

## Cost

None.

## Test

`NewerThanTheBackupTest.nodesWhoseAdmissionsWereLostByAccidentGoOn`, marked.
