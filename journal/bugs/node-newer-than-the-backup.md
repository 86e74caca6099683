# node-newer-than-the-backup

- Status: fixed
- Class: Loss
- Found by: a tester of the operator's tools, in the third session

## How it showed

Three nodes were backed up, a fourth was added, and the three were restored by the runbook. They acknowledged 1,000 messages. When node 4 started, two of them stopped, at every start from then on, and those messages could not be read.

So it went with a machine that was down during the restore, and was replaced. It booted later, and took its place back at the next restart of its replacement.

## Cause

Nothing told the abandoned history from the restored one. The others took node 4's directory for a newer one, saved it, and deleted replicas by it. If their own had passed its version, they admitted node 4 with replicas of that other history.

## Fix

Each term of the controller now begins with a random number, and the directory keeps the last 1,024 (`History`). A disk that is not admitted, and has a term that a node lacks, is ignored by that node (`Fence.isStranger`). The controller commits an entry, to be sure that it still leads, and tells the disk's node to stop. The runbook says to empty such folders.

A first fix went by whether the node had ever been admitted, and missed the second case. The next missed a node that was retired before the backup, and had booted since: the directory remembers its disk, which now counts as not admitted once it has been drained.
And a folder that did not know the restored controller's disk ignored its notice to stop. That notice is now taken from a stranger too, and any node reports a stranger to the controller.
By a tester's reading, one that is down at the backup but was not drained, and is left out of it, is not caught: it is an uneven backup.

A node that has had no answer from the controller for 10 s does listen to a stranger, since it may be the one that is behind. But no node takes a directory that does not follow on from its own (`Update.forksFrom`), and none of the old history does once the restored controller has been elected.
Before that no client may run, and at worst the restore must be done again. A disk that the restored cluster still counts as its own, and is not restored, makes an [uneven backup](uneven-backup.md). Its node now stops, even if the controller has passed its version.

## Cost

- **Protocol.** Version 4; earlier clients and nodes are refused by name.
- A node that has missed both an election of the controller and another's admission ignores that one until any node that it knows has passed that on, or for 10 s if none is left.
- **Format.** The saved directory and the controller's checkpoints end with the history, and its log has one more kind of change. Old folders open, and cannot go back.

## Test

`NewerThanTheBackupTest`; on real processes, `NewerThanTheBackupIT`.
