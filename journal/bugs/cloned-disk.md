# cloned-disk

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

Two copies of one disk, partitioned from each other, both act as the node.

## Cause

See [the earlier record](../fencing.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
