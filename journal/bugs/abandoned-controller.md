# abandoned-controller

- Status: fixed
- Class: Stops
- Found by: a reviewer's reading

## How it showed

Three nodes are backed up. The cluster moves to three others, which run on while the backup is restored elsewhere, with them among its seeds. The restored nodes start once. At their next start they stop, and say that their folder is newer than the backup.
By a reading, a restored node that has yet to hear of the restored controller may also follow the other one, and delete replicas by its directory.

## Cause

There are two clusters with one ID, and each has a controller that commits. Each takes the other's disks for [strangers](node-newer-than-the-backup.md), and tells them to stop.

## Fix

[A restore is declared](../declared-restore.md), and the restored cluster has a new ID. The two clusters ignore each other, and each client works with one of them.

Without the command the nodes still stop, and delete nothing. That is right: three old snapshots that were started by mistake leave the same bytes on every disk.

## Cost

One more step in a restore.

## Test

`NewerThanTheBackupTest.aRestoredNodeIsNotStoppedByAnAbandonedController`.
