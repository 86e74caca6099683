# node-newer-than-the-backup

- Status: fixed
- Class: Loss
- Found by: a tester of the operator's tools

## How it showed

Three nodes were backed up, a fourth was added, and the three were restored by the runbook. They acknowledged 1,000 messages. When node 4 started, two of them stopped, at every start from then on, and those messages could not be read.

So it went with a machine that was down during the restore, and was replaced. It booted later, and took its place back at the next restart of its replacement.

## Cause

Nothing told the abandoned history from the restored one. The others took node 4's directory for a newer one, saved it, and deleted replicas by it. If their own had passed its version, they admitted node 4 with replicas of that other history.

## Fix

Each term of the controller now begins with a random number, and the directory keeps the last 1,024 (`History`). A disk that is not admitted, and has a term that a node lacks, is ignored by that node (`Fence.isStranger`). The controller commits an entry, to be sure that it still leads, and tells the disk's node to stop. The runbook says to empty such folders.

A first fix went by whether the node had ever been admitted, and missed the second case. The next missed a node that was retired before the backup, and had booted since: the directory remembers its disk, which now counts as not admitted once it has been drained.
And a folder that did not know the restored controller's disk ignored its notice to stop. That notice is now taken from a stranger too, and any node reports a stranger to the controller.

The fourth stage closed what was left:

- A node that had had no controller for 10 s took a stranger's directory, unless it had already heard of the restored controller. It now takes one only from a stranger whose own controller answers. Time alone lets nothing in.
- No node takes a directory that does not follow on from its own (`Update.forksFrom`). A late update was compared only at its start, and is now compared as far as both go.
- A node that was down at the backup, and not drained, is still admitted. Its epochs made both other replicas of a log count as lost, with messages that had been acknowledged since the restore.
  No replica now hears from a disk whose directory is known to be of another history (`Fence.hasForked`). That node stops as in an [uneven backup](uneven-backup.md), whatever its version.
  The same goes for a missed machine whose own backup was restored onto a spare, which a tester found.
  If such a node's version was the higher, each leader of the controller that heard of it stopped too. The controller now ignores a heartbeat of another history, but for sending its own directory.
- The same tester closed a log with two such machines, whose versions were the higher, so that nobody could be sure of the fork. No replica now hears from any node whose term its own node lacks.

[A folder whose directory does not show that it is newer](newer-folder-with-an-old-directory.md) has a page of its own. [An abandoned history that still has a controller](abandoned-controller.md) is an open stop.

## Cost

- **Protocol.** Version 4; earlier clients and nodes are refused by name.
- A node that has missed both an election of the controller and another's admission ignores that one until any node that it knows has passed that on, or for 10 s if none is left. If the controller needs that very node, see [snapshot-among-strangers](snapshot-among-strangers.md).
- After a missed election of the controller, a node's replicas ignore new connections from those that know of it, until the node has the directory. That usually takes one heartbeat.
- **Format.** The saved directory and the controller's checkpoints end with the history, and its log has one more kind of change. Old folders open, and cannot go back.

## Test

`NewerThanTheBackupTest`, `DownAtTheBackupTest` and `HistoryTest`; on real processes, `NewerThanTheBackupIT`.
