# disk-lost-at-founding

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A founder waits for the destroyed one.

## Cause

See [the earlier record](../fencing.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
