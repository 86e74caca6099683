# full-voter

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

It is never replaced, and adding nodes frees nothing.

## Cause

See [the earlier record](../review-logs.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
