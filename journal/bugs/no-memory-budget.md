# no-memory-budget

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A node's limits are never added up, so several loads at once can run it out of heap. A worker's `bufferBytes` also omitted decoded objects.

## Cause

Each limit was chosen alone, as a constant.

## Fix

In part. Each single way that was known to fill the default heap is closed: [deduplication](deduplication-fills-the-heap.md), [the directory's history](topic-churn.md), [lanes](splits-by-hand.md), [meters](meters-fill-the-heap.md), [answers](held-maps.md), and [tunnels and relays](tunnel-backlog.md). A worker's `bufferBytes` now counts decoded messages too, at 320 bytes each and 112 for a header.

**Still open:** only deduplication and forwarding follow the heap (`HeapBudget`), and the limits together exceed it. For a node that leads three logs, with 600 MiB:

| what | at most, MiB |
| --- | --- |
| deduplication, by its own estimate | 200 |
| 24,000 lanes and 48,000 cursors, idle (measured) | 140 |
| appends that are queued or held | 150 |
| half-sent requests and unread replies | 128 |
| requests and replies between threads | 96 |
| relays and tunnels | 75 |

Indexes, checkpoints and connections come on top. So several loads at once can still stop a node. Fixed shares that add up would halve what each allows: they need one pool, which the I/O threads charge too.

## Cost

A worker holds fewer small messages behind a slow or failing one, for the same `bufferBytes`.

## Test

`SmallHeapIT` shows what is left. `InboxTest.theBufferBoundsDecodedMessagesToo` passes.
