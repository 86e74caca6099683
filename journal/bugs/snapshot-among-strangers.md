# snapshot-among-strangers

- Status: fixed
- Class: Stops
- Found by: a tester of the replicas

## How it showed

Node 3 was snapshotted, and the disks of nodes 1 and 2 were replaced in turn. All three restarted, node 3 on its snapshot. Every log stayed down, with two intact disks, and node 3 logged nothing.

## Cause

The last fix of [node-newer-than-the-backup](node-newer-than-the-backup.md). To node 3 both others were strangers, and it took a stranger's directory only if that one's controller answered. The controller waited for node 3's testimony.

## Fix

A node that has had no controller for 10 s also takes the directory from strangers that are later disks of a majority of its own controller's voters (`Fence.isOfReplacedMajority`). It must still follow on from its own. Had those disks not been replaced, it would have believed either of them at once.

A node that goes on ignoring a stranger now logs why. [If the controller has moved to nodes that were added since](snapshot-among-added-nodes.md), it still does.

## Cost

The logs are down for those 10 s. A restore that leaves such a majority running, on disks that were replaced since the backup, now counts as an [abandoned controller](abandoned-controller.md): a restored node that has yet to hear of the restored controller follows it.

## Test

`SnapshotAmongStrangersTest`; on real processes, `SnapshotAmongStrangersIT`.
