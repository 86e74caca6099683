# heap-leak

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

280 bytes for each sale.

## Cause

See [the earlier record](../age.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
