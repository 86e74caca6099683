# checkpoint-for-each-rewrite

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Deleting a small topic could write 320 GB (calculated).

## Cause

See [the earlier record](../review-storage.md).

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
