# no-memory-budget

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A node's limits were never added up, so several loads at once could run it out of heap. A worker's `bufferBytes` also omitted decoded objects.

## Cause

Each limit was chosen alone, as a constant.

## Fix

Each single way that was known to fill the default heap is closed: [deduplication](deduplication-fills-the-heap.md), [the directory's history](topic-churn.md), [lanes](splits-by-hand.md), [meters](meters-fill-the-heap.md), [answers](held-maps.md), and [tunnels and relays](tunnel-backlog.md). A worker's `bufferBytes` counts decoded messages too, at 320 bytes each and 112 for a header.

`HeapBudget` now adds the limits up. Committed state comes first, since no replica can refuse it; so nothing here refuses a restart.

- Each second a node estimates its state: lanes, cursors, indexes, deduplication, and checkpoints with their copies.
- Buffers share what that leaves of 85% of the heap, and at least a tenth of it. `BufferLimits` scales them all alike: half-sent requests, what waits between threads, appends that are held, queued or unsynced, relays and tunnels. One pool, charged for each message by every thread, was not needed, and would let one kind starve the rest.
- A log's room for deduplication gives way to its lanes, by up to a half.
- Lanes give way to deduplication that came first. Each heartbeat says what the node's heap has left for lanes (`HeapBudget.laneBytes`), and the controller refuses a topic or a group that some node has no room for (`NodeUses`). A leader refuses splits by the same figure (`LaneRoom`).
- The cluster's limit on lanes follows its nodes, and not its logs, which outlast a drain. A drain that would leave too little room is refused.

**What no budget covers.** Nodes that are lost leave their replicas to the others, whatever those hold. A node's lanes are estimated from the cluster's, as if they were spread evenly. Connections are limited only by their number.

A real node bears the estimate out. With 2.4 million producers it held 347 MiB after a full collection, and 469 MiB once it also had 23,900 lanes with two groups. It lived, but the copies of a checkpoint and full indexes would take 200 more.

**Tried, and undone:** a fixed division, which always leaves room for a log's lanes. `HeapBudgetTest` then passes. But deduplication has 37 MiB in a log and not 67, and two tests of `DeduplicationSharesTest` fail: 20,000 honest producers are refused beside three greedy topics, or when their node gains a replica. That needs no malice, and the bug needs three limits at once. Four replicas would still not fit.

A larger heap would weaken the promise of 600 MB.

## Cost

On a heap of 600 MB, one tenant's producers can keep another's large topic out until their rows expire. Lanes always have a twenty-fifth of the heap, which there is 4,000 lanes with two groups, a fifth of them [for hot keys](heap-leaves-no-reserve.md). The heap is now sized from the machine, and one of 1 GB has room for both limits.

Defaults: half-sent requests may take 64 MiB, and no longer share 128 with unread replies. Once state passes about 80 MiB, or the heap is smaller, clients are held back sooner. Beside 8,000 lanes with two groups, a log has 43 MiB for deduplication and not 67. A worker holds fewer small messages behind a slow or failing one, for the same `bufferBytes`. Not timed.

## Test

`SmallHeapIT`, `StateBytesTest`, `InboxTest.theBufferBoundsDecodedMessagesToo`. `HeapBudgetTest` adds the limits up, by the estimate and not on a real heap. `GrowthTest` and `CapacityTest` show the refusals.
