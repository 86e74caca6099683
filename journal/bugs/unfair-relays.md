# unfair-relays

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Relayed appends, and all frames past 32 MiB, are in no principal's queue. Another topic waited 16 s.

## Cause

See [the earlier record](../tenants.md).

## Fix

None yet.

## Cost

None yet.

## Test

`SharedRelayIT`.
