# slow-ledger

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A write waited 6.5 s with no fault, and other keys 473 ms.

## Cause

See [the earlier record](../runs-round-two.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
