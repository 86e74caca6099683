# sealed-lane-runs-out-of-isolation

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G9.6 ("only stuck sub-keys wait ..., or beyond 32, their slices").
- **Trigger:** while a group that passes drains a sealed lane, 40 messages fail four times each and then succeed. One message fails for good after those. If the group reaches it sooner, nothing shows.
- **Effect:** with **one** stuck message, 49 of 1,000 other merchants' payments in the children wait for as long as it does.
- **Runs:** 2 of 2. **Control** (10 such hiccups): 1,000 of 1,000.
- **Cause:** `LaneDelivery.java:127` counts finished slices too, and a sealed lane never rejoins them (`Balancer.java:114`).

## Fix

A sealed lane joins a finished isolated slice to its finished neighbours, even while another slice is stuck. Until then it counts towards the limit only if the lane has 256 slices, which keeps a cursor bounded.

## Cost

More slices in a sealed lane while it is read.

## Test

`SpentIsolationTest.briefFailuresLeaveRoomToIsolateIt`.
