# consume-to-a-file-is-not-synced

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss, at the reader. B10, N4. scripts.md admits it.
- Trigger: `consume >> FILE` ends with 0, and its machine loses power 5 s later.
- Effect: the file has 0 of 2,000, and the group never gets them again.
- Runs: 2 of 2. Control: no power cut, 2,000.
- Cause: `OutputSink.java:51` only flushes. Fix: take batches for a file too, and sync each before it is committed.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/consume-to-a-file-is-not-synced).
