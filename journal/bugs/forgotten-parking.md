# forgotten-parking

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A deposed leader takes a retired parent to have parked nothing (suspected).

## Cause

See [the earlier record](../review-groups.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
