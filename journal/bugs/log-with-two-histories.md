# log-with-two-histories

- Status: fixed
- Class: Loss
- Found by: the developer who fixed [seal-lost-with-the-controller](seal-lost-with-the-controller.md), of which it is the rest

## How it showed

Node 3 is down while a log moves from nodes 1, 2 and 3 to nodes 1, 4 and 5. Nodes 1 and 2 go back to snapshots, and reopen it with node 3. It saves messages before nodes 4 and 5 are heard.
Those two then rejoin, but their replicas of that log are set aside, with all that it saved between the snapshot and the rollback.

## Cause

The old disks look as they would after an ordinary restart. Two Raft groups have then acknowledged different messages at the same offsets of the same lanes, and a log can hold only one of each.

## Fix

A node copies what the log lacks from such a folder into new lanes, with the same IDs (`HistoryCopier`, `CopiedLanes`). The controller then lists those lanes, and merges them with the open ones. See [the journal](../lost-lineage.md).

## Cost

The copies keep their own order, but may follow newer messages of their keys. Groups that had handled them get them again. Health is degraded until the folder is deleted.

## Test

`LostNodesTest.aLogThatHasSavedMessagesInBothHistoriesKeepsAll`; on real processes, `LostNewsIT`.
