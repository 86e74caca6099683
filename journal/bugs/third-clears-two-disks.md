# third-clears-two-disks

- Status: fixed
- Class: Loss
- Found by: Spin, once [pledge.pml](../../testing/models/pledge.pml) allowed a pledge after a fault, in the fourth session

## How it showed

Only in the model. A copy of A's disk starts on a second machine, A pledges against C and restarts, and both take epochs with one count. The copy joins on the testimonies of B and C, and A on B's and its pledge. A and B commit, and the copy and C commit something else.

## Cause

B had witnessed the copy's epoch. It then replaced that record with the controller's, which had the same count, and so cleared A too.

## Fix

Only the replica that a pledge stands in for takes the controller's word between two epochs of one count (`EpochFile.adopt`). The third keeps what it witnessed, so A learns that it is superseded.

## Cost

In that race, a disk may count as having lost data though it has not.

## Test

`EpochsTest.theThirdOfAPledgeIsAWitnessToOnlyOneOfTwoDisksWithOneCount` shows the cause, and the model's `BROKEN_THIRD_FORGETS_WHOM_IT_WITNESSED` the loss.
