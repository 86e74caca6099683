# forged-id

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A producer can forge another's ID in 2⁵⁷ hashes.

## Cause

See [the earlier record](../security.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
