# older-format

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

An earlier version's folder is taken for damaged, and not refused by name.

## Cause

See [the earlier record](../holes.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
