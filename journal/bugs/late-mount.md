# late-mount

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

Mounting a volume under a running node, as the runbook allows, erases its intact log. A group read 0 of 35,000.

## Cause

A node finds each file by its path (FileDisk.root, FolderWriter, FolderReader), and never checks that the folder is still the one that it locked. So the refill that it began in the empty mount point ends on the real volume: Replica.install writes the 'loss' marker there, and ReplicaFolder.install deletes every segment after the peer's checkpoint.

## Fix

None yet.

## Cost

None yet.

## Test

`LateMountIT`.
