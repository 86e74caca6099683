# timestamps-stay-ahead

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

After most clocks were far ahead, seeks by time miss for ever.

## Cause

See [the earlier record](../log-time.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
