# two-clusters-after-a-rollback

- Status: fixed
- Class: Wrong answers
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A cluster grew by three nodes, and its first three were drained and stopped. Two of those were then started on snapshots from before, beside the third, which had been down since.
They reopened as a second cluster with the same ID. Clients whose seeds still named them had their sends acknowledged there, and read none of what had been saved meanwhile. Each cluster keeps its messages.

## Cause

A node dials its seeds only while it has no controller. So no node of either history dials the other, and neither can know.

## Fix

The controller keeps dialling the addresses that its voters have left. An old copy that answers there serves nothing, and stops if it has begun another history. [The journal](../retired-controller.md) has the options, and the case that nothing can notice.

By reading, a node may also join two groups that are being merged, if it takes the lost directory just before its replica of the controller has rejoined. No script has shown that.

## Cost

Once three voters have left, five dials a second to each of up to twelve addresses. For half a second after its restart, a node confirms no map, and as a leader takes no command or append.

## Test

`RetiredControllerTest`; on real processes, `LostNewsIT`.
