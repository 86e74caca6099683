# full-follower-and-a-lost-one

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The delete that would free a full follower cannot commit.

## Cause

The log cannot commit the delete that would let its full follower catch up.

## Fix

None yet. Two ways were weighed, and neither was built:

- The follower installs the checkpoint without the segments that it never held, and fetches them as [holes](repair-during-merge.md) once there is room. The refused work did that. It needs a replica with holes to give up the lead and never be promoted, and a budget for the entries that follow the checkpoint.
- Each replica compacts a topic away once the directory has deleted it. That is small, but does nothing for retention, which only the log can commit.

## Cost

None yet.

## Test

`MajorityAliveTest.aDeleteFreesAFullFollowerAfterTheOtherIsLost`.
