# two-clusters-after-a-rollback

- Status: open
- Class: Loss
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A cluster grew by three nodes, and its first three were drained and stopped. Two of those were then started on snapshots from before, beside the third, which had been down since.
They reopened as a second cluster with the same ID. Clients whose seeds still named them had their sends acknowledged there, and read none of what had been saved meanwhile. Each cluster keeps its messages.

## Cause

A node dials its seeds only while it has no controller. So no node of either history dials the other, and neither can know.

## What has been fixed

The controller keeps dialling the addresses that its voters have left. An old copy that answers there serves nothing, and stops if it has begun another history. [The journal](../retired-controller.md) has the options, and the case that nothing can notice.

The controller once waited 10 s after any answer but its own cluster's. So old disks acknowledged a send if their nodes had first been started on empty mount points. It now stays connected to a node that has no cluster.

## What is left

The old disks wait 500 ms, and take silence for leave to serve. So they still acknowledge sends that the later cluster never has, whenever no dial comes in that time:

- The later cluster is down, frozen or cut off from them.
- The controller's leader has just lost power, since an election takes 0.7 s.
- They never held the controller, so nobody dials them. Three replicas of one log then serve a producer that has its old map, if every other node that they knew is gone too.
- By reading: the old address drops packets or does not resolve until the node starts, or another cluster answered there in the last 10 s.

Those that held the controller stop at the next dial, and [an export](../../docs/export.md) reads what they have saved.
A longer wait would cover an election, at the cost of every restart. No wait covers the rest, since the old disks [cannot tell this from a power cut](../retired-controller.md#what-nothing-can-notice). So empty a retired node's folder.

By reading, a node may also join two groups that are being merged, if it takes the lost directory just before its replica of the controller has rejoined. No script has shown that.

## Cost

Once three voters have left, five dials a second to each of up to twelve addresses. For half a second after its restart, a node confirms no map, and as a leader takes no command or append.

## Test

`RetiredControllerTest`, with a marked test for each of the first three cases; on real processes, `LostNewsIT`.
Its script was also run once with TLS and once without, with the later cluster frozen. Both times the old disks acknowledged a send, and stopped after the thaw. With no freeze they refused it.
