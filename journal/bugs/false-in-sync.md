# false-in-sync

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A swapped disk is listed as in sync for a second (the cause of `healthy-with-an-empty-disk`).

## Cause

See [the earlier record](../swarm.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
