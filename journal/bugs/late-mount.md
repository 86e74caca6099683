# late-mount

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

Mounting a volume under a running node, as the runbook allows, erases its intact log. A group read 0 of 35,000.

## Cause

A node finds each file by its path (FileDisk.root, FolderWriter, FolderReader), and never checks that the folder is still the one that it locked. So the refill that it began in the empty mount point ends on the real volume: Replica.install writes the 'loss' marker there, and ReplicaFolder.install deletes every segment after the peer's checkpoint.

## Fix

A node holds its data folder open, and finds every file from that descriptor (`DataFolder`), so no write can reach a folder that later takes its name. Four times a second it checks that the name still leads to the lock that it holds, and stops if not.

## Cost

A node stops if its folder is moved, emptied, unmounted or mounted over. Without Linux's `/proc`, files are found by name as before, and only the check protects them. A warning about a shortage names its file under `/proc/self/fd`.

## Test

`FileDiskTest.aFolderThatTakesItsNameIsLeftAloneAndStopsTheNode`, `LateMountIT`.
