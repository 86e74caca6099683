# node-newer-than-the-backup

- Status: fixed
- Class: Loss
- Found by: a tester of the operator's tools, in the third session

## How it showed

Three nodes were backed up, a fourth was added, and the three were restored by the runbook. They acknowledged 1,000 messages. When node 4 started, two of them stopped, at every start from then on, and those messages could not be read.

## Cause

Nothing told the abandoned history from the restored one. The others took node 4's directory for a newer one, saved it, and deleted replicas by it. If their own had passed its version, they admitted node 4 with replicas of that other history.

## Fix

A node now says whether it remembers being admitted, and the directory remembers every ID that it has ever admitted. A node that does, and is unknown, is ignored (`Fence.isStranger`). The controller commits an entry, to be sure that it still leads, and tells it to stop. The runbook says to empty such folders.

A node that has had no answer from the controller for 10 s does take a stranger's directory, since it may be the one that is behind, with nobody else to ask. So the harm is still possible if such a folder is first started in so long an outage of the controller. A node that *is* in the backup, and is not restored, makes an [uneven backup](uneven-backup.md).

## Cost

- **Protocol.** Version 4; earlier clients and nodes are refused by name.
- A node that has missed another's admission ignores it until any node that it knows has passed that on, or for 10 s if none is left.
- A node that an earlier version removed as lost, and that comes back, is told to start on an empty folder.

## Test

`NewerThanTheBackupTest`; on real processes, `NewerThanTheBackupIT`.
