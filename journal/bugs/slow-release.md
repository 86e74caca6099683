# slow-release

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Releasing 125 sub-keys overran 60 s.

## Cause

See [the earlier record](../swarm.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
