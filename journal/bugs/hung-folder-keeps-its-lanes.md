# hung-folder-keeps-its-lanes

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** N68.
- **Trigger:** the folder hangs for one of two copiers, as a network mount does.
- **Effect:** after 130 s, 0 of 1,000 new messages are archived, and nothing is logged. The promise is 45 s.
- **Runs:** 2 of 2. **Control** (that copier frozen): all archived within seconds.
- **Cause:** only `S3Store.java:27` has the limit. `FolderStore` has none.
- **Fix:** let `Attempt.runUntil` fail when a batch or a manifest has taken 45 s.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/hung-folder-keeps-its-lanes).
