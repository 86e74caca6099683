# empty-hold-overtakes-a-group

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A group that was owed nothing was overtaken after a split beside a failing replay, and missed 106 of 500 payments.

## Cause

A held slice stays at its first offset, so all of its lane counted as unread.

## Fix

A held slice counts only once `EmptyOffsets` has found a message in it.

## Cost

Each leader reads the held ranges of a group that has a limit, once.

## Test

`OwnLagTest.aHoldCountsOnlyOnceAMessageWaitsInIt`.
