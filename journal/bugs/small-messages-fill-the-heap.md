# small-messages-fill-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Plain traffic of small messages runs every node out of heap.

## Cause

One producer sends small messages to every log, on nodes that each have nine replicas.

`LaneIndex.recent` keeps the index of the open segment and of the one before on the heap, at 24 bytes a message. A segment closes by its bytes and its entries (`Tail.create`), and not by its messages, so with 39 bytes a message that is up to 82 MB for each replica, on every node alike. The control has values of 300 bytes. It writes 6 GB.

## Fix

A leader also closes a segment once it has 262,144 messages, or fewer if a node of its log has over nine replicas (`OpenSegment.isFull`). So a node's indexes take about 113 MB at most, whatever the messages' size and `segment-bytes` are.

## Cost

With messages under about 240 bytes, segments are smaller and checkpoints more frequent: six times, for empty ones. Not timed.

## Test

`SmallMessagesTest`, `SmallMessagesIT`.
