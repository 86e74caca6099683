# ignored-clone-stops-repair

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the fix of [false-in-sync](false-in-sync.md), which caused it

## How it showed

A copy of a live node's folder was started at another address, and another node was lost for good. No log was repaired until the copy was stopped, and health listed the live node as out of sync.

## Cause

The answers to the copy's inquiry go to the live node, so it asks for ever. At each question the leader forgot the live follower's progress, which therefore never counted towards a promotion.

## Fix

A leader forgets once for each inquiry (`FollowerProgress.isNewInquiry`). And a node's `machine` is taken only from the address that is sent to.

## Cost

None.

## Test

`ClonedDiskTest.aCopyBesideTheLiveNodeHoldsUpNoRepair`.
