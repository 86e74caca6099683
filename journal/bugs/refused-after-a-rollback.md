# refused-after-a-rollback

- Status: open
- Class: Loss
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

Two of the controller's disks went back. A node with the only copy of later messages then ended with status 2, saying that its folder "is newer than the backup", in two cases:

- It had been added since, and had no log's majority.
- It had first started with its volume unmounted, and the old copies had admitted that empty disk.

## Cause

The controller takes a directory back only from a disk that it has admitted, or from a log's majority. Any other looks like a node that a restore missed, and to believe one [was a loss](node-newer-than-the-backup.md).

## Fix

In both cases the node now [copies its messages](../final-copy.md) into the cluster before it stops.

The bug stays open, since only [an export](../../docs/export.md#when-there-are-two-histories) reads these. The node says so.

- A topic that the cluster has forgotten. To create it is to believe that directory.
- A lane that cannot be compared: retention has dropped the place where the histories part, or both have sealed its parent.
- A log's last entry, if no replaced node knows that it was committed, and their directories are only behind.
- Anything, if every voter of the controller went back past a restart. That is taken for a restore.
- By reading, a node whose offer is refused for good, as when its directory is too large for one entry.

## Cost

A restore from snapshots of running nodes that is not declared gets back the messages of a node that it missed.

## Test

`UnrepairedRollbackTest`, with a marked case for a forgotten topic.
