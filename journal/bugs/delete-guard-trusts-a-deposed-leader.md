# delete-guard-trusts-a-deposed-leader

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Loss. **Promises:** O14.2, N3.
- **Trigger:** a leader is paused and cut off, and its successor saves 100 messages that a group has not read. The successor is paused in turn, and the old leader wakes during a `topic delete` without `--force`.
- **Effect:** `Deleted`, with status 0. All 100 are gone.
- **Runs:** 2 of 2. **Control:** the old leader stays paused, and the delete is refused.
- **Cause:** `Snapshot.java:57` believes whichever node says that it leads, even if the third replica's report has a higher term.
- **Fix:** count a leader only if a majority of its log's voters report its term.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/delete-guard-trusts-a-deposed-leader).
