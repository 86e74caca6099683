# topic-churn

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Creating and deleting a large topic runs nodes out of heap, and a node that missed it never catches up.

## Cause

One topic is created and deleted again and again, within every limit and with no message.

`Directory.recent` keeps the last 4,096 changes, whatever their size, and a topic's creation lists all its lanes. So every node keeps the lanes of deleted topics on its heap. And `Update.from` sends a node that is behind all those changes in one frame, which the receiver refuses past 32 MiB. It asks again at each heartbeat, and never gets the directory.

## Fix

None yet.

## Cost

None yet.

## Test

`TopicChurnIT`, `RecreatedLanesIT`, `OversizedUpdateTest`.
