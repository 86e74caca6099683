# third-clears-two-disks

- Status: fixed
- Class: Loss
- Found by: Spin, once [pledge.pml](../../testing/models/pledge.pml) allowed a pledge after a fault

## How it showed

Only in the model. A copy of A's disk starts on a second machine, A pledges against C and restarts, and both take epochs with one count. The copy joins on the testimonies of B and C, and A on B's and its pledge. A and B commit, and the copy and C commit something else.

## Cause

B had witnessed the copy's epoch. It then replaced that record with the controller's, which had the same count, and so cleared A too.

## Fix

Between two epochs of one count, no replica takes the controller's word (`EpochFile.adopt`). Each keeps what it witnessed, so A learns that it is superseded.

The first fix still let C take that word, since a pledge stands in for it. With a third fault, Spin found that this loses an entry too. A, bound, takes an epoch, restarts before anyone has heard it, and is truly vouched for.
Another disk takes the same count, and B and C witness it. A reports its own epoch to the controller, C adopts it, and once A is released, A and C commit without what the other disk committed with B.

## Cost

In that race, a disk may count as having lost data though it has not.

## Test

`EpochsTest.eachReplicaIsAWitnessToOnlyOneOfTwoDisksWithOneCount` shows the cause, and the model's `BROKEN_THIRD_FORGETS_WHOM_IT_WITNESSED` the loss.
