# missed-node-starts-with-the-rest

- Status: fixed
- Class: Stops
- Found by: a tester of the core

## How it showed

Node 4 was down at a backup, and then ran again. At the restore its folder was missed, and it started together with the restored nodes. Nodes stopped.
Its folder was moved aside, as the runbook then said, and restored nodes 1 and 2 stopped again with `this node has another history`. None of 1,000 messages could be read. The backup is untouched.

## Cause

Until the restored controller has committed its first term, the abandoned history follows on from the backup. The backup admits node 4's disk, so it looks like any node that is ahead, and the restored nodes save its directory.

## Fix

[A restore is declared](../declared-restore.md), and the restored cluster has a new ID. No restored node hears the missed one, so it is enough to empty that folder.

If the operator leaves out the command too, the stop is as before, and a second restore mends it.

## Cost

One more step in a restore.

## Test

`DownAtTheBackupTest.afterADeclaredRestoreEmptyingItsFolderIsEnough`; without the command, `ifItStartedWithTheOthersASecondRestoreMendsTheCluster`. On real processes, `RestoredClusterIT`.
