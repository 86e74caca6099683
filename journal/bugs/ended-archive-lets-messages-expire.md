# ended-archive-lets-messages-expire

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Loss.** H3, H5.
- **Trigger:** the keeper fails for good, here because the volume went back to a snapshot. The copier is restarted when it ends, as the manual asks.
- **Effect:** each start uploads and commits more before its keeper fails, so retention goes on. 1,000 of 1,000 later messages are in neither the old archive, a new one, nor the cluster. They lie in objects that no command reads.
- **Runs:** 2 of 2. **Control** (not restarted): none lost.
- **Cause:** progress is committed at the receipt (`Attempt.java:104`), not at the manifest, and the copier starts beside a keeper that will throw (`Attempt.java:69`, `Keeper.java:137`).
- **Fix:** confirm a batch only once a manifest covers it. That also fixes read-skips-a-lane-without-a-manifest.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/ended-archive-lets-messages-expire).
