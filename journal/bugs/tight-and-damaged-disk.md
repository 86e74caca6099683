# tight-and-damaged-disk

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One damaged index keeps a full node from compacting, so it never catches up.

## Cause

A node returns to a full disk that holds a deleted topic, and its peers have merged its segments with later ones, as in `TightDiskTest`. One index file of each of its logs is damaged.

`SegmentRepair` cannot replace that segment, since the peers' runs past this replica's end. `Compactor.onUnreadable` queues it again and again, and `Compactor.anticipate` does nothing while that queue is not empty. So none of the sound segments is compacted, and the refill never fits.

## Fix

`Compactor.anticipate` no longer waits for its queue to empty, and marks only the segments that the peer's state frees. Merges pass over a segment whose index cannot be read.

## Cost

None.

## Test

`TightAndDamagedDiskTest`.
