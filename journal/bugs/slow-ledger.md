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

`SlowLedgerIT` runs that workload. The test itself has not been run yet: the machine was too crowded for its result to mean anything.
