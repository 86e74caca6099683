# zone-lost-in-a-promotion

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

After an election interrupts a promotion, a lost zone stops the log.

## Cause

See [the earlier record](../membership.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
