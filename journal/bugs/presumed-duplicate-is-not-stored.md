# presumed-duplicate-is-not-stored

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss. B15, B7 (X8).
- Trigger: the guide's example sends rows 1 to 100 but 50; the lane splits; it sends row 50. That breaks the guide's second rule.
- Effect: `flush` returns, so the example deletes a row that is not stored. A rolling restart in place of the split (`HOW=restart`) was not run.
- Runs: 2 of 2. Control: no split; `NumberConflictException`.
- Cause: `NumberedAppends.java:58` acknowledges what it cannot compare, and `flush` counts that as confirmed.
- Fix: carry each name's ranges of numbers through seals and checkpoints. Meanwhile let `flush` throw for a presumed duplicate, unless the caller has said that it is replaying.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/presumed-duplicate-is-not-stored).
