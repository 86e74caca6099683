# idle-log-on-a-full-node

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

It cannot catch up until a segment closes (suspected).

## Cause

A replica whose refill does not fit compacted by the peer's checkpoint, which knows of no trim since the last segment closed.

## Fix

The peer says what its applied state retains, and not only what its last checkpoint did. See [repair-during-merge](repair-during-merge.md).

## Cost

None of its own.

## Test

`TightDiskTest.aFullNodeCatchesUpWithALogThatIsIdleSinceItsTrims`, which showed the suspicion to be right.
