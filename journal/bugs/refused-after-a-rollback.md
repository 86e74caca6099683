# refused-after-a-rollback

- Status: open
- Class: Loss
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

Two of the controller's disks went back. A node with the only copy of later messages then ended with status 2, saying that its folder "is newer than the backup", in two cases:

- It had been added since, and had no log's majority.
- It had first started with its volume unmounted, and the old copies had admitted that empty disk.

Those logs have lost two disks, so they go on without the messages. [An export](../../docs/export.md#when-there-are-two-histories) reads them.
By reading, a directory that is too large for one entry is refused too. That has no script.

## Cause

The controller takes a directory back only from a disk that it has admitted, or from a log's majority. Any other looks like a node that a restore missed.

## Why it is open

To believe one such node would undo a restore that was meant, which [was a loss](node-newer-than-the-backup.md).

A trial believed every node. The first case then passed, so an operator's command could mend it. The second still failed: that node has run in the controller's history, and its old replicas have the same IDs as its new ones, so none is set aside.
By reading, a merge could also list a log that only the lone node has, which could never reopen. No command was built.

## Test

`UnrepairedRollbackTest`, two marked cases.
