# release-in-an-empty-held-lane

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

`group release` says that the group has left a lane which it has not, and the parked sub-key cannot be released while another is stuck.

- **Promise:** N3, G9.4.
- **Trigger:** no fault. A group with one parked and one stuck sub-key passes a split and a merge. Passing is turned off, and the merged lane splits while it is empty.
- **Effect:** `describe` lists the sub-key as parked in lane 60001, and says that 60003 waits for 60001. Four releases in 20 s all fail: "the group has left lane 60001 ... Release it again in lane 60003, which lists it as soon as it has room".
- **Runs:** 2 of 2 on e6ee4ec8. It also shows on a5a6928b (1 of 1).
- **Control** (the merged lane has one message): it is released and replayed.

## Cause

By reading: `Lane.heirOf` goes by `Cursor.hasReached`, which is true of a held slice at offset 0 of an empty lane. `LaneDelivery.hasFinished` also asks `isHeld`, so the child never inherits.
It is a remainder of [release-in-an-empty-child](release-in-an-empty-child.md).

## Fix

`Lane.hasPassedOn` is false while the range that the child awaits is held.

## Cost

Replicas must apply a release alike, so it needs format 5.

## Test

`PassTest.aSubKeyIsReleasedInAHeldLaneThatWasSealedEmpty`, and [its script](../../testing/repro/groups/release-in-an-empty-held-lane.sh).
