# missed-node-starts-with-the-rest

- Status: open
- Class: Stops
- Found by: a tester of the core, late in the fourth session

## How it showed

Node 4 was down at a backup, and then ran again. At the restore its folder was missed, and it started together with the restored nodes. Nodes stopped.
Its folder was moved aside, as the runbook then said, and restored nodes 1 and 2 stopped again with `this node has another history`. None of 1,000 messages could be read. The backup is untouched.

## Cause

Until the restored controller has committed its first term, the abandoned history follows on from the backup. The backup admits node 4's disk, so it looks like any node that is ahead, and the restored nodes save its directory.

## Fix

Only the runbook's wrong advice is mended. It now says to empty the missed folder, and to restore every node again, which works.
The stop is left, and no fix was tried. A node that holds a replica of the controller could decline to save, or delete by, a term that its own replica has never applied, until a controller answers.

## Cost

None.

## Test

`DownAtTheBackupTest`: `andEmptyingItsFolderIsEnough` is marked, and `ifItStartedWithTheOthersASecondRestoreMendsTheCluster` follows the runbook.
On real processes, `missed-node-starts-with-the-rest.sh`, whose case `again` follows the runbook.
