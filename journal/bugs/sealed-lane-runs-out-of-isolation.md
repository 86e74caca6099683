# sealed-lane-runs-out-of-isolation

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G9.6 ("only stuck sub-keys wait ..., or beyond 32, their slices").
- **Trigger:** while a group that passes drains a sealed lane, 40 messages fail four times each and then succeed. One message fails for good after those. If the group reaches it sooner, nothing shows.
- **Effect:** with **one** stuck message, 49 of 1,000 other merchants' payments in the children wait for as long as it does.
- **Runs:** 2 of 2. **Control** (10 such hiccups): 1,000 of 1,000.
- **Cause:** `LaneDelivery.java:127` counts finished slices too, and a sealed lane never rejoins them (`Balancer.java:114`).
- **Fix:** leave slices that are done out of `isolatedSlices`.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/sealed-lane-runs-out-of-isolation.sh).
