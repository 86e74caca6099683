# unseen-node-hides-parked-from-a-restore

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

If a copier cannot reach one node, a restored group skips the payments of parked orders, and gets their refunds.

It breaks H7 and H6. The copier is cut from one node of three, and copies by another. Thirty orders are parked. Their lanes split, and are retired. `archive status` says 0.0 s behind, and the archive has every message. The restore ends with 0. The restored group got all 30 refunds, but only 27 payments in one run and 23 in another. In the control there is no cut. It was shown on a5a6928b.

## Cause

`BlockingAdmin.inspect` asks each node directly, and leaves out those that do not answer. So `Observation` never sees what is parked there. `Observation.expiredSince` still marks a retired lane as finished, by the metadata alone. `Boundary` then takes all of its messages for handled.

## Fix

None yet. Raise `expired` for a retired lane only in a complete observation, in which its descendants have shown what they inherited. Ask for reports through another node, and warn when an observation is incomplete.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/buckets/unseen-node-hides-parked-from-a-restore).
