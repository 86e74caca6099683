# no-quota-by-principal

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

One owner can take all lanes or groups, and idle groups slow other topics.

## Cause

See [the earlier record](../tenants.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
