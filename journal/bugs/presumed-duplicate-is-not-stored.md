# presumed-duplicate-is-not-stored

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss. B15, B7 (X8).
- Trigger: the guide's example sends rows 1 to 100 but 50; the lane splits; it sends row 50. That breaks the guide's second rule.
- Effect: `flush` returns, so the example deletes a row that is not stored. A rolling restart in place of the split (`HOW=restart`) was not run.
- Runs: 2 of 2. Control: no split; `NumberConflictException`.
- Cause: `NumberedAppends.java:58` acknowledges what it cannot compare, and `flush` counts that as confirmed.

## Fix

The leader [reads the record back](../proving-duplicates.md) before it confirms a number that was passed. What retention has dropped is "unknown", unless the caller sets `replaying`.

## Cost

A replay that the leader does not remember waits for a read of its lanes, and needs their ancestors' logs. A replay of rows that are older than the retention needs the option. No format changes.

## Test

`ProvedDuplicatesTest`, and [its script](../../testing/repro/suspects/presumed-duplicate-is-not-stored).
