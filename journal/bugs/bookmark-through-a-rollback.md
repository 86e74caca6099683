# bookmark-through-a-rollback

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. H2. (Lead 4.)
- Trigger: `read --bookmark`, the rollback, 1,500 new messages, and the same command.
- Effect: it gives 500, says `"gaps":false`, and ends with 0.
- Runs: 2 of 2. Control: no rollback, 1,500.
- Cause: `Bookmark.java:14-21` has only lanes and offsets.
- Fix: keep each lane's last `Fingerprint`, and refuse if it differs.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/bookmark-through-a-rollback).
