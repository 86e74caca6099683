# shared-hold

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Appends to absent lanes use up the room that seals need (suspected).

## Cause

See [the earlier record](../review-writes.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
