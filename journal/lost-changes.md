# A controller that has lost changes

## The problem

Two of the controller's three disks go back to snapshots. It forgets a topic, a group, a seal or a placement, while logs that lost only one disk remember it.
Their nodes [were refused](bugs/controller-forgets-a-change.md), with the only copies of some messages; or a new topic got the same ID, and [delivered the lost one's](bugs/gives-way-with-a-lost-topic.md).
An ordinary restart of two of its nodes looks the same to the controller.

## The invariant

No ID of a topic or group that a log has committed is ever given another meaning. Three rules keep it, and [recovery.pml](../testing/models/recovery.pml) fails without the first or the second.

1. **Saved first** (`CatalogGate`). No replica holds a catalog that its node has not saved.
2. **Doubt** (`LostChanges`, `LogReports`). After such a restart the controller gives out no such ID until, for each log, all its voters or its leader and a majority have saved the restart.
3. **Merge** (`MetadataMerge`). A node that knows more offers its directory. The controller commits one that has both sides' changes, at a version above both. The node then gives way to that.

## Options

| Question | Option | Why not |
| --- | --- | --- |
| Where an adoption names its history | In `Command.Adopt`, and a replica of another history is refused | The entry may be in a tail that is not yet applied, and reaches the other replicas before anyone reads it. And it lacks other logs' starting lanes, so the topic could be refused but never recovered |
| | **In the saved directory, and beside the entries that are sent** | Chosen. No format of a log changes |
| What waits | Every lasting change; the controller then adopts the newest directory whole | Admissions, seals and repairs would stop behind a stopped log, at every restart with a node missing |
| | **Only new IDs; the rest is merged** | Chosen. The merge is about 350 lines |
| For how long | Until the node counts as lost, after 30 s | The loss is back for a node that returns after 31 s. A worker that restarts is enough to give out an ID |
| | **Until the log reports, or an operator drains the node** | Chosen. That log is stopped and needs an operator anyway |

Only the chosen options were built.

A stopped log does not block the controller for good. If its nodes run, they speak for it. If one is gone, the doubt ends when that node starts on any disk, when a vouch reopens the log, or when the node is drained. The error names the nodes and the command.

## What the merge does

| Part | Rule |
| --- | --- |
| Topics and groups | Those that either side created. If both gave out IDs, [all are kept](lost-lineage.md) |
| A lost delete of a topic | It waits until an operator repeats it, if a log may have served the topic since. A restore that was not declared may have been meant to undo it |
| Settings | The later ones, but never a shorter retention. A group that started at the end starts at the beginning, in a log that never adopted it |
| Lanes and seals | Those of both sides. A log that lacks one [commits it again](lost-lineage.md) |
| Members | The later ones, unless the log has a leader, which reports its own. If a log has reopened without the node, [one side's replicas are set aside](lost-lineage.md) |
| Admissions | The later disk |

A directory that has seen a restart of its own since the fork is not merged, if all the controller's nodes took part in that. Two disks that go back past a restart count as lost and open nothing, so that was a restore, and the node is refused as before.
Nor is the directory of a disk that the controller has not admitted, unless a log waits for that very node, or such disks have a log's majority.

## What it costs

Simulated milliseconds on six nodes: the median of seeds 1 to 15, and the worst. Nothing was timed on real disks, where a save is slower.

| | 5e4459dc | Now |
| --- | --- | --- |
| From a restart of every node to a new topic | 53, 310 | 53, 205 |
| From the kill of the controller's leader to a new topic | 155, 262 | 155, 260 |
| A topic's delete, which waits for every log | 13.9, 15.4 | 14.4, 16.8 |
| The slowest write while ten topics are created | 3.2, 3.9 | 3.3, 5.4 |

The first was 207 and 467, until the controller told every node of its restart at once.

## What it made needless

The controller's leader no longer stops when a node has a newer directory. It still stops for a log with a newer catalog, which only a folder of an earlier release can have.

## Wrong guesses

- At first a node counted as heard with its first heartbeat. It could then crash, and take the lost directory from a peer. Writing the model showed that.
- Reports were kept for a leader's whole term. A frozen leader wakes in the same term, with reports from before the loss.
- A replica that its log had reopened without was set aside, so that the node's other logs could go on. A tester then lost 6,651 messages from a cluster that called itself healthy.
- A node whose admission was lost was told to move its folder aside, before the nodes that knew of that admission had started. A tester then showed that it may be the only one to know, with 2,330 messages.
