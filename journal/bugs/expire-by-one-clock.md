# expire-by-one-clock

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Loss.** D11, N5.
- **Trigger:** the daily `archive expire --before 90d` runs on a machine whose clock is a year ahead.
- **Effect:** it ends with 0, and deletes the only copy of 9,275 of 9,283 messages, none over 4 minutes old.
- **Runs:** 2 of 2. **Control** (right clock): none deleted. The script takes up to 4.5 minutes, waiting for an index.
- **Cause:** `ArchiveCommand.java:131` takes the age from the local clock alone.
- **Fix:** count an age back from the earlier of that clock and the newest manifest's time.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/expire-by-one-clock).
