# delete-check-races

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss. O14.2.
- Trigger: `topic delete` with no `--force` while one node is frozen, and a send 1.5 s into the command.
- Effect: 100 acknowledged, unread messages are dropped, and it ends with 0.
- Runs: 2 of 2, in 5 of 6 deletes. With no frozen node, 0 of 12 deletes. Control: messages come first, and it refuses.
- Cause: `DeleteGuard.java:41-42` deletes on reports that have aged while it waited for the silent node. `group delete` has the same code, and was not run.
- Fix: fence the topic, check, and then delete or unfence.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/delete-check-races).
