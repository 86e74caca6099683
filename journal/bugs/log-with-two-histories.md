# log-with-two-histories

- Status: open
- Class: Loss
- Found by: the developer who fixed [seal-lost-with-the-controller](seal-lost-with-the-controller.md), of which it is the rest

## How it showed

Node 3 is down while a log moves from nodes 1, 2 and 3 to nodes 1, 4 and 5. Nodes 1 and 2 go back to snapshots, and reopen it with node 3. It saves messages before nodes 4 and 5 are heard.
Those two then rejoin, but their replicas of that log are set aside, with all that it saved between the snapshot and the rollback.

## Cause

The old disks look as they would after an ordinary restart. Two Raft groups have then acknowledged different messages at the same offsets of the same lanes, and a log can hold only one of each.

## Fix

None was built. A node could copy the folder's messages into new lanes, with their IDs: see [the journal](../lost-lineage.md).

Nothing is deleted, and health is degraded until the folder is gone. [Export it](../../docs/export.md#when-there-are-two-histories).
If the controller had moved too, and its later members elect a leader before they hear the old disks, there are two clusters: empty the old disks.

## Cost

None.

## Test

`LostNodesTest.andThoseOfItsLaterMembers`, marked.
