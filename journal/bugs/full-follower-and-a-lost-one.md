# full-follower-and-a-lost-one

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The delete that would free a full follower cannot commit.

## Cause

The log cannot commit the delete that would let its full follower catch up.

## Fix

None yet.

## Cost

None yet.

## Test

`MajorityAliveTest.aDeleteFreesAFullFollowerAfterTheOtherIsLost`.
