# stale-overtaking

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A report from before retention was raised stops a group (suspected).

## Cause

See [the earlier record](../review-storage.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
