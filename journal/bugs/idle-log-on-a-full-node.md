# idle-log-on-a-full-node

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

It cannot catch up until a segment closes (suspected).

## Cause

See [the earlier record](../review-storage.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
