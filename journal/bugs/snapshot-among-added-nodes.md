# snapshot-among-added-nodes

- Status: open
- Class: Stops
- Found by: the developer who fixed [snapshot-among-strangers](snapshot-among-strangers.md)
- Summary: If the controller's replicas all restart, one on a snapshot from before the others' nodes were added, the cluster stops until that folder is emptied
- Fix: argued

## How it showed

In the simulator. Node 3 is snapshotted. Nodes 4 and 5 are added, and 1 and 2 are drained and switched off. The other three restart together, node 3 on its snapshot. It ignores both its peers, and they wait for its testimony.

## Cause

They are [strangers](node-newer-than-the-backup.md) to it, and have no controller without it.

## Fix

None is safe from what node 3 knows. It sees the same if nodes 1 to 3 have been restored on purpose, it is the first to start, and 4 and 5 were not emptied. To follow them then was [a loss](node-newer-than-the-backup.md), which is worse than this stop.

Node 3 logs `ignoring node 4, whose disk is newer than this folder`. Move its folder aside, and start it on an empty one. Do not vouch for it.

## Cost

None.

## Test

`SnapshotAmongStrangersTest.itFollowsTheNodesThatTookOverFromItsPeers`, marked. `thoseGoOnOnceItsFolderIsEmptied` shows the way out.
