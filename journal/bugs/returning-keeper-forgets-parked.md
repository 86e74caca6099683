# returning-keeper-forgets-parked

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H7.
- **Trigger:** copier A is paused for some seconds, so B becomes keeper. Any time later a sub-key is parked, and B is killed. The metadata must not have changed between.
- **Effect:** A's first manifest has the group's new offsets and no parked sub-key. Restored from it, the group gets 0 of that sub-key's 10 unhandled messages, and then its next. The next manifest is right again, so it needs `--at`, or a disaster just then.
- **Runs:** 2 of 2. **Control** (A restarted instead): 10 of 10.
- **Cause:** `Attempt.java:134` returns the observation from A's last time as keeper. `Observation.java:69` compares only the metadata's version, and `:138` then drops the parked list.
- **Fix:** use only an observation that began after the keeper read the newest manifest.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/returning-keeper-forgets-parked).
