# split-of-anothers-topic

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

One principal split another's topic into 72 lanes, under quotas of 20.

## Cause

The split went by the caller's room, but its lanes count for the owner.

## Fix

It goes by the owner's room, unless the caller administers the whole cluster with no quota.

## Cost

None.

## Test

`RightsTest.aSplitTakesTheRoomOfTheTopicsOwner`.
