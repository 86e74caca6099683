# abandoned-controller

- Status: open
- Class: Stops
- Found by: a reviewer's reading, in the third session

## How it showed

Three nodes are backed up. The cluster moves to three others, which run on while the backup is restored elsewhere, with them among its seeds. The restored nodes start once. At their next start they stop, and say that their folder is newer than the backup.
By a reading, a restored node that has yet to hear of the restored controller may also follow the other one, and delete replicas by its directory.

## Cause

There are two clusters with one ID, and each has a controller that commits. Each takes the other's disks for [strangers](node-newer-than-the-backup.md), and tells them to stop.

## Fix

None is possible from what the nodes know. Both histories follow on from the backup, and both have a majority. A restore that was meant, and three old snapshots that were started by mistake, leave the same bytes on every disk; and in the second case it is right that they stop.
To let both run would be worse, since clients would write to either. So nothing was built. It would take a command by which the operator gives a restored cluster a new ID.

A node that is stopped so deletes nothing. Stop the cluster that is not wanted, and start the other. The runbook says to empty every folder first.

## Cost

None.

## Test

`NewerThanTheBackupTest.aRestoredNodeIsNotStoppedByAnAbandonedController`, marked.
