# dear-requests

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Map requests within the allowance delayed another topic by 10 s.

## Cause

See [the earlier record](../tenants.md).

## Fix

None yet.

## Cost

None yet.

## Test

`DearRequestsIT`.
