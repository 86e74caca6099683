# expire-cuts-a-parked-sub-key

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H6.
- **Trigger:** no fault. A sub-key is parked and later released, `archive expire` runs, and a remaining manifest from before the release is restored.
- **Effect:** the restore ends with 0. The group had handled neither of the sub-key's 2 messages, and gets only the second.
- **Runs:** 2 of 2. **Control** (no expiry): both. The script takes up to 4.5 minutes, waiting for an index.
- **Cause:** `RestorePlan.java:60` searches only unexpired manifests, and the refusal at `:85` leaves parked sub-keys aside.
- **Fix:** refuse if a sub-key is already parked in the oldest manifest that is left.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/expire-cuts-a-parked-sub-key).
