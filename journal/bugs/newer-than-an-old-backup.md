# newer-than-an-old-backup

- Status: open
- Class: Loss
- Found by: a tester of the core, late in the fourth session

## How it showed

A backup that c79de7e made is restored, and a node that was added since keeps its folder, though the runbook says to empty it.
The restored nodes took its directory, deleted replicas by it and stopped, as in [node-newer-than-the-backup](node-newer-than-the-backup.md). In one run, 1,000 messages that had been acknowledged since the restore could not be read.

## Cause

A directory of c79de7e has no terms, and `History.lacks` is false if either side has none. So that node is no stranger, and no fork is seen.

## Fix

None was tried: the session ended. Having no term could count as a term like any other, except at version 0, and below a history that has been cut short.
Empty every folder before a restore, and take a new backup after the upgrade.

## Cost

None.

## Test

`OldBackupTest`, marked. On real processes, `newer-than-an-old-backup.sh`, which needs a build of c79de7e.
