# large-poisons

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Large failing messages fill a worker's buffer, and stop other keys.

## Cause

See [the earlier record](../review-late-fixes.md).

## Fix

None yet.

## Cost

None yet.

## Test

`LateFixesTest`.
