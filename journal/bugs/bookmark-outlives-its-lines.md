# bookmark-outlives-its-lines

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss, at the reader. H2. Not on the lists.
- Trigger: the guide's own `read --json --bookmark place >> payments.jsonl` on ext4, and a power cut 7 s after it has ended.
- Effect: the bookmark survives, and its lines do not. The file has 1,000 of 2,000; the next run gives none, and ends with 0.
- Runs: 2 of 2. Control: no power cut, 2,000.
- Cause: `ReadCommand.java:178-179` does not sync the output, while ext4 writes out the file that `BookmarkFile.java:48` renames.
- Fix: if the output is a file, sync it before each bookmark, and sync that too.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/bookmark-outlives-its-lines).
