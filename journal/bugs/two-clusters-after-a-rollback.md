# two-clusters-after-a-rollback

- Status: open
- Class: Wrong answers
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A cluster grew by three nodes, and its first three were drained and stopped. Two of those were then started on snapshots from before, beside the third, which had been down since.
They reopened as a second cluster with the same ID. Clients whose seeds still named them had their sends acknowledged there, and read none of what had been saved meanwhile. Each cluster keeps its messages.

## Cause

A node dials its seeds only while it has no controller. So no node of either history dials the other, and neither can know.

## Why it is open

No fix was built. The later cluster could go on dialling seeds that it no longer lists. But the runbook takes a retired node out of the seeds, and the cluster would then merge with whatever old copy answered there.
Empty a retired node's folder, and take it out of the clients' seeds.

By reading, a node may also join both groups, if it takes the lost directory just before its replica of the controller has rejoined. No script has shown that.

## Test

`UnrepairedRollbackTest.oldDisksFindTheControllerThatHasLeftThem`, marked.
