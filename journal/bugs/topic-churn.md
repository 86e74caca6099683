# topic-churn

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Creating and deleting a large topic runs nodes out of heap, and a node that missed it never catches up.

## Cause

One topic is created and deleted again and again, within every limit and with no message.

`ClusterMetadata.recent` keeps the last 4,096 changes, whatever their size, and a topic's creation lists all its lanes. So every node keeps the lanes of deleted topics on its heap. And `Update.from` sends a node that is behind all those changes in one frame, which the receiver refuses past 32 MiB. It asks again at each heartbeat, and never gets the directory.

## Fix

`RecentChanges` also drops its oldest changes while they list more than 32,768 lanes. A node that is further behind is sent the directory, whose size follows what exists and not what did.

## Cost

A node that has missed two large topics is sent the whole directory.

## Test

`OversizedUpdateTest`; `TopicChurnIT` and `RecreatedLanesIT` on real processes.
