# relaxed-group-waits-for-parked

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

In a group that is not strict, a child waits for its sibling's range.

Trigger: any sub-key is parked in the parent, and another range of it is stuck or behind.

## Cause

`Cursor.hasReached` widens the range to the whole lane while anything is parked. The guarantees do not say so.

## Fix

None yet.

## Cost

None yet.

## Test

`RelaxedWithParkedTest`.
