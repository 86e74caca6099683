# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

In the one run at full size, 1.2% of sends timed out.

## Cause

See [the earlier record](../scale.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
