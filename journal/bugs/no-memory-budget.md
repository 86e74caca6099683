# no-memory-budget

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A node's limits are never added up, and a worker's `bufferBytes` omits decoded objects.

## Cause

See [the earlier record](../review-groups.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
