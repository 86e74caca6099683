# unseen-node-hides-parked-from-a-restore

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

If a copier cannot reach one node, a restored group skips the payments of parked orders, and gets their refunds.

It breaks H7 and H6. The copier is cut from one node of three, and copies by another. Thirty orders are parked. Their lanes split, and are retired. `archive status` says 0.0 s behind, and the archive has every message. The restore ends with 0. The restored group got all 30 refunds, but only 27 payments in one run and 23 in another. In the control there is no cut. It was shown on a5a6928b.

## Cause

`Observation` took a retired lane for handled by the metadata alone, though the lane that had inherited its parked sub-keys had not answered.

## Fix

While a parked sub-key may be out of sight, an observation of a topic with dead letters passes no sealed or retired lane.

## Cost

While a copier cannot ask some node, a restore gives groups more again, and expiry deletes less.

## Test

`ObservationTest.aLaneIsNotPassedUntilItsHeirsHaveShownWhatIsParked`. [Its script](../../testing/repro/buckets/unseen-node-hides-parked-from-a-restore) showed it on real processes.
