# two-clusters-after-a-rollback

- Status: open
- Class: Loss
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator
- Summary: A retired controller's nodes, started on old snapshots, acknowledge sends as a second cluster while the real one cannot reach them
- Fix: tried

## How it showed

A cluster grew by three nodes, and its first three were drained and stopped. Two of those were then started on snapshots from before, beside the third, which had been down since.
They reopened as a second cluster with the same ID. Clients whose seeds still named them had their sends acknowledged there, and read none of what had been saved meanwhile. Each cluster keeps its messages.

## Cause

A node dials its seeds only while it has no controller. So no node of either history dials the other, and neither can know.

## What has been fixed

The controller keeps dialling the addresses that its voters have left. An old copy that answers there serves nothing, and stops if it has begun another history. [The journal](../retired-controller.md) has the options, and the case that nothing can notice.

The controller once waited 10 s after any answer but its own cluster's. So old disks acknowledged a send if their nodes had first been started on empty mount points. It now stays connected to a node that has no cluster.

Every voter of the controller now dials, so an election leaves no gap.

Old disks that never held the controller are not dialled. So once most voters of a log on such nodes have restarted, it serves only after a quorum read of the controller still lists its leader (`MembersCheck`). A replica that gets no answer declines the lead.

That check once counted a restart only by its new epoch. So a replica that had been cut off throughout served beside one old disk, if the second testified but could not finish its own check.
Now a restarted replica that hears another voter inquire counts that one too. Until it is cleared, it follows no leader that has not restarted.

A log that shares one or two nodes with the controller had no such check, and its old disks acknowledged sends. It now needs that read, or the word of any other node whose directory still lists it. [The journal](../retired-controller.md#logs-that-share-a-node-with-the-controller) has the forms that failed.

A second cluster that is found [copies its messages](../final-copy.md) to the later one, and then stops.

A client that has seen the later history refuses the earlier one. Each node tells its clients the generations of the controller's oldest and newest voters (`Reply.Voters`). `Link` believes nothing from a node whose newest is older than any oldest that it has heard.
The directory's version could not serve: the second cluster's rises too, and a client must go on with a cluster that has only lost changes.

## What is left

Old disks of a whole controller, and of the logs that were wholly on its nodes, wait 500 ms, and then serve if no dial has come: the later cluster is down, frozen or cut off from them. They [cannot tell this from a power cut](../retired-controller.md#what-nothing-can-notice).
The later cluster lacks what they acknowledge until it finds them, and for good if it never does. So empty a retired node's folder.
The same goes for a log that shared a node with the controller, if its directory listed fewer than three other nodes as up, as in any cluster of five or fewer, or if a fourth node with an old directory answers it. Each case needs two changed disks.

**It is loud,** from format 6. Once the controller has left all the nodes that it had, health [names each folder](../../docs/recovery.md#old-folders) that it has not seen since, until an operator dismisses it. So it does a second cluster's folder that could not be copied. Nothing can see a snapshot of a node that was drained as it ran.

That case is given up, since no fix is possible while a power cut heals with no operator (N6). A second model tried to break the argument, and could not.

| Attempt | Why it fails |
| --- | --- |
| Mark a disk when its node retires | The snapshot is older than the mark |
| Refuse a disk that has been still for too long | A power cut can last as long as a controller takes to move |
| Notice a copy by its files' inodes or times | A snapshot of the device keeps them |
| Ask a witness outside the three | A cluster of three has none, and its snapshots name no later node |
| Wait longer for the dial | The later cluster may be out of reach for longer still |

Only a Java client of this release refuses them, in format 5, and only until it restarts. It cannot if the voters were replaced under their own node IDs, since those keep their generations.

By reading, with no script:

- The quorum read brings a node's directory only up to the placing of the newest voter. Snapshots from the middle of a log's last move may still be listed there.
- A node may join two groups that are being merged, if it takes the lost directory just before its replica of the controller has rejoined.

## Cost

Once three voters have left, each voter makes five dials a second to each of up to twelve addresses. For half a second after its restart, a node confirms no map, and as a leader takes no command or append.
While the controller is down, a log [waits](restart-without-a-controller.md) if two of its voters restart together, or one while another is catching up. A vouch or `trust-disk` ends that wait. A log that shares a node with the controller waits only while no other node answers.
A running client refuses a node that has missed the whole of the controller's move, until that has caught up.

## Test

`RetiredControllerTest`, with a marked test for the case that is left; `RetiredLogTest`, `HungDiskRepairTest` for a controller that answers but cannot read, and `ListedFoldersTest`; on real processes, `LostNewsIT`.
