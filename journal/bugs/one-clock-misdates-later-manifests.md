# one-clock-misdates-later-manifests

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** N69.
- **Trigger:** a copier whose clock is a day ahead runs for a few seconds. Right ones go on.
- **Effect:** a restore `--at` a later time gives 100 of the 1,200 messages archived by then, and ends with 0. It does print the older manifest's time.
- **Runs:** 2 of 2. **Control** (right clock): 1,200.
- **Cause:** `Keeper.java:127` never lets a manifest's time fall.
- **Fix:** take the time from the receipts, which the cluster stamps.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/one-clock-misdates-later-manifests).
